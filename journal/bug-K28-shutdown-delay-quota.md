# K28: tasks in shutdown_delay held any capacity

**Found by** an independent check of version 0.2.0 (by a model). Twenty runs and stops of a job with `shutdown_delay: 1h` held 640
cores under a quota of 32.

**Cause.** The usage counted only requests, and nothing could shorten a stop.

**Fix.** A job counts with its live tasks if they hold more than it requests. A higher priority and `--force` expedite a stop.

**Test.** `StoppingCapacityTest`. It was not run without the fix again. The reproduction on real processes holds.

**Cost.** Quota is free only once the tasks have exited.

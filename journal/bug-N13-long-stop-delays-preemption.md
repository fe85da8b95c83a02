# N13: A job that could preempt waited for another task's long stop

**Found.** By an independent tester of version 0.3.0 (a model). A job stayed blocked beside a preemptible task, while a
task of its own priority on another worker was in a `shutdown_delay` of an hour.

**Cause.** Every stopping task counted as free capacity, but only the stops of lower priorities can be expedited.

**Fix.** A stop with a `shutdown_delay` above 10 s or a `stop_timeout` above 30 s counts as a running task, unless the
job may expedite it (`LongStops`).

**Tests.** `PreemptionRulesTest.onlyALongStopOfEqualPriorityIsNotWaitedFor`.
The tester's reproduction on real processes passes now.

**Cost.** A task may be preempted although the long stop then ends early.

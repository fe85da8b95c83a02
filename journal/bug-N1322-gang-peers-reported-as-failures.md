# N1322: `job run --wait` reported a gang's other tasks as failures (fixed)

**Found by** an independent tester (a model), on real processes: `task 57 on w3: completed, exit code 0; see tiller task logs --stderr 57`.

**Cause.** The CLI took every ended task whose slot has a count of failures for a failure. A gang's slots share one count, so from the second attempt on, the peers could use up the three reports.

**Fix.** It skips `peer_stopped`, and a batch job's `completed`. A service's exit with 0 remains a failure. `GangCliTest` failed before.

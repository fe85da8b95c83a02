# O15: A healthy job was `blocked` during a hold

**Found.** By an independent tester of the operator's tools (a model). After a recovery every job was `blocked`, while
`tiller_blocked_jobs` was 0.

**Cause.** The view derived the status from the hold alone, and the metric from the job's record.

**Fix.** The leader records the hold as the reason of each job that has a vacancy. View and metric both read that.

**Tests.** `EpochTest.holdBlocksOnlyTheJobsThatLackATask`. The tester's reproduction on real processes passes now.

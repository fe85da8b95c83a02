# N532: a running batch job was `pending` once a slot was given up

**Found by** an independent tester of the scheduler (a model). `job scale` did not return, although every task that could start had started.

**Cause.** The status counted running and completed slots as started, but not those without attempts left.

**Fix.** They count while the job has a running task. Otherwise a job whose tasks all failed to start could be `running` just before it is `failed`, and `job run` would exit with 0.

**Test.** `JobViewsTest.runningBatchJobAwaitsNoStartOfAnAbandonedSlot` failed without the fix.

**Cost.** None measured: the view already counted those slots.

# N136: the quota refused changes of a finished job that start no task

**Found by** an independent tester of the scheduler (a model). A scale-down or a lower priority of a completed batch job got 409.

**Cause.** Every change cleared `finished_at_ms`, so the quota counted all slots until the reconciler's next pass finished the job again.

**Fix.** If a change of a finished job leaves no slot to run, the command finishes it again in the same step, before the quota is checked
(`BatchRuns.resumeOrFinish`). It also deletes the failed slots that a scale-down removes, as the reconciler would.

**Test.** `RerunTest.changeOfACompletedJobNeedsQuotaOnlyIfItStartsATask` and `changeOfAFailedJobNeedsQuotaOnlyIfItStartsATask` failed
without the fix.

**Cost.** Such a command visits the job's slots. A scale-down that removes more than 1,024 failed slots is still left to the reconciler, and
needs quota for the remaining count.

# N282: without a stable version, canary was ignored if the old tasks were restarting

**Found by** an independent tester of the fixes (a model), on real processes. Version 2 arrived within the `min_healthy` of all tasks of
version 1. While it awaited promotion, every old task that ended restarted as version 2.

**Cause.** The fix of N256 chose `Rollout.fallback_revision` only among the tasks that were healthy at the submission.

**Fix.** If no task is healthy and the previous rollout had no fallback, the promoted revision with the most active tasks is chosen.

**Test.** `CanaryTest.slotsKeepThePreviousVersionAlthoughItsTasksWereRestartingAtTheSubmission` failed without the fix.

**Cost.** The fallback may be a version that has never been healthy. A job with no task at all at the submission still has none; see
[N288](bug-N288-canary-promoted-when-old-tasks-exit.md).

**Still open.** `RolloutInvariants.runsPromotedVersion` checks the limit only if an old task was healthy at the submission. Without that
condition, 3 of the 201 cases of `RandomRolloutTest` exceed it. In one, the inherited `fallback_revision` is the submitted
revision itself. The other two were not analyzed. This gap has no test of its own.

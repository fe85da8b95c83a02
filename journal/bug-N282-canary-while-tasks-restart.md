# N282: without a stable version, canary was ignored if the old tasks were restarting

**Found by** an independent tester of the fixes (a model), on real processes. Version 2 arrived within the `min_healthy` of all tasks of
version 1. While it awaited promotion, every old task that ended restarted as version 2.

**Cause.** The fix of N256 chose `Rollout.fallback_revision` only among the tasks that were healthy at the submission.

**Open.** `CanaryTest.slotsKeepThePreviousVersionAlthoughItsTasksWereRestartingAtTheSubmission` is expected to fail.

# N454: `job run` of a correction failed because of the fallback version

**Found by** an independent tester of the fixes (a model), on real processes. A first version with `canary: 1` was broken. `job run` of
its correction exited with 4 if the first version fitted nowhere, and with 1 if it crash-looped.

**Cause.** The job's status covers all its slots, and those outside the canaries started the broken version.

**First fix.** A version that never had a task no longer starts ([N450](bug-N450-unstarted-fallback-version.md)), so it cannot block the job.
`CanaryTest.versionThatHasNeverStartedGetsNoSlotBesideTheCanaries` checks that. The crash loop was left as a failure in 0.3.0, because the manual
said so and a script might rely on it. But a pipeline that stops there never promotes the correction.

**Second fix, in 0.4.0.** A crash loop counts against the revision that fails.

- While a rollout awaits promotion, `job run` succeeds and prints the crash loop beside the command to promote. This file used to say that the summary needs
  a new field for that. It does not: the API reports `awaiting_promotion` only while the canaries are healthy, so the failing slots are others. `CrashLoopTest` pins that.
- Once a rollout has succeeded, the failures of earlier revisions no longer count. Reading the code showed this second case: a system job's rollout passes
  a crash-looping slot whose worker is disconnected, and the job stayed `crash_looping` until that task's lease ended, so `job run` failed after a successful rollout.

**Not taken.** Counting only the current revision everywhere would be one rule. It would hide from the status and the alert that the stable version is crashing
on most slots for as long as nobody promotes.

**Tests.** `JobProgressTest.healthyCanarySucceedsWhileThePreviousVersionCrashLoops` and `CrashLoopTest.failuresOfAnEarlierRevisionEndWithTheSuccessOfItsCorrection`
failed before. The row of `phaseFollowsStatusAndGoal` that required the failure now requires the success.

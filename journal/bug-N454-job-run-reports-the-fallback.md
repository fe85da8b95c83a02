# N454: `job run` of a correction failed because of the fallback version

**Found by** an independent tester of the fixes (a model), on real processes. A first version with `canary: 1` was broken. `job run` of
its correction exited with 4 if the first version fitted nowhere, and with 1 if it crash-looped.

**Cause.** The job's status covers all its slots, and those outside the canaries started the broken version.

**Fix.** A version that never had a task no longer starts ([N450](bug-N450-unstarted-fallback-version.md)), so it cannot block the job.
The second case is unchanged: docs/cli.md says that a crash-looping job counts as a failure, `JobProgressTest` requires that also
beside healthy canaries, and the message names `job promote`.

**Test.** `CanaryTest.versionThatHasNeverStartedGetsNoSlotBesideTheCanaries` checks that the job is not blocked, and failed without the
fix.

`JobProgressTest.healthyCanarySucceedsWhileThePreviousVersionCrashLoops` shows the open second case, and is expected to fail: the phase
is `FAILED`. A job's summary does not say which version crash-loops, so a fix must add that to the summary and to this test's input, or
change docs/cli.md and the row of `phaseFollowsStatusAndGoal` that requires the failure.

No fix keeps the released interface. The manual of 0.2.0 says that a crash-looping job counts as a failure, and that a job is `crash_looping` while any
slot keeps failing. A script may rely on that exit status, so it stays.

**Cost.** That of N450.

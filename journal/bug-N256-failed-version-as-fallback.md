# N256: without a stable version, slots restarted with a version that had failed

**Found by** an independent tester of the fixes (a model), on real processes. While the canary of a third version waited, each ended
task of the healthy first version was replaced by the bad second one.

**Cause.** The fix of N133 took the newest promoted version, and every version with `canary: 0` is promoted.

**Fix.** The submission stores the promoted revision that has the most healthy tasks in the rollout, from feature level 3.

**Test.** `CanaryTest.slotsKeepTheirHealthyVersionAlthoughALaterOneHasFailed` failed without the fix.

**Cost.** Such a submission visits the job's slots. [N282](bug-N282-canary-while-tasks-restart.md) covers a job that has no healthy task then.

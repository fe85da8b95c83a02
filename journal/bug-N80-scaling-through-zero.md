# N80: scaling through 0 promoted a canary

**Found by** an independent tester of the scheduler's fixes (a model). After scalings to 0, 1 and 4, all four slots ran the
unpromoted version.

**Cause.** The scaling from 0 began a new rollout, which had no more slots than canaries.

**Fix.** An unpromoted rollout resumes instead.

**Test.** `CanaryTest.scalingThroughZeroDoesNotPromote` failed without the fix.

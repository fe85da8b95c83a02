# N255: a system job's rollout never ended if its canary's worker was drained

**Found by** an independent tester of the fixes (a model), on real processes. `job promote` got 409, and `job run` did not return.

**Cause.** The fix of N126 required a healthy canary, but a system canary keeps its slot while its worker is away, so no other was
started.

**Fix.** Such a canary still counts if it has not failed. If it has, another worker gets the canary.

**Test.** Both cases of `CanaryTest.systemCanaryCanBePromotedAfterItsWorkerIsDrained` failed without the fix.

**Cost.** None.

# N492: a former service's task restarted in a loop on the worker that a system canary needed

**Found by** an independent tester of the fixes (a model), on real processes. An old task was stopped to make room and started there
again, about 7 times a second, until the healthy version was reverted.

**Cause.** The fix of N254 kept such a task from asking for that worker, but gave it the capacity that was offered for the canary.

**Fix.** The reservation for the canary is now part of the check of every placement.

**Test.** `CanaryCapacityTest.formerServicesTaskDoesNotReturnToTheWorkerOfASystemCanary` failed without the fix.

**Cost.** While the rollout runs, an old task cannot restart on a worker that a canary waits for. Until the fix of
[N501](bug-N501-oversized-system-canary.md), that held even if the canary never fitted there.

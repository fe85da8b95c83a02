# N250: after a revert from a service, a system job had two tasks on one worker and none on another

**Found by** an independent tester of the fixes (a model), on real processes. The rollout succeeded, and nothing corrected it.

**Cause.** Since the fix of S1, the stable version fills a service's slots on any worker. After the revert such a task had the target's
revision, and counted as updated.

**Fix.** A system task on another slot's worker is outdated, whatever its revision.

**Test.** `SystemRolloutTest.revertFromAServiceReturnsEachTaskToItsOwnWorker` failed without the fix. `RandomRolloutTest` now checks
the workers of a system rollout that succeeds.

**Cost.** None.

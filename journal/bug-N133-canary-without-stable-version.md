# N133: canary did not limit replacements if no rollout had succeeded

**Found by** an independent tester of the scheduler (a model), on real processes. Version 1 had 4 of 5 tasks. While version 2 awaited
promotion, a drain gave it every moved slot.

**Cause.** Without a stable version, empty slots started the current one.

**Fix.** They start the run's newest version that passed its canaries, until the promotion. An automatic revert still needs a stable
version.

**Test.** `CanaryTest.slotsKeepThePreviousVersionAlthoughItsRolloutNeverSucceeded` failed without the fix. `RandomRolloutTest` now
checks canaries without a stable version too. It found that the first attempt chose the version itself after a retry.

**Cost.** None.

# N133: canary did not limit replacements if no rollout had succeeded

**Found by** an independent tester of the scheduler (a model), on real processes. Version 1 had 4 of 5 tasks. While version 2 awaited
promotion, a drain gave it every moved slot.

**Cause.** Without a stable version, empty slots started the current one.

**Fix.** Until the promotion they start an earlier version, which [N256](bug-N256-failed-version-as-fallback.md) describes. An automatic
revert still needs a stable version.

**Test.** `CanaryTest.slotsKeepThePreviousVersionAlthoughItsRolloutNeverSucceeded` failed without the fix. `RandomRolloutTest` now
checks canaries without a stable version too. It found that the first attempt chose the version itself after a retry.

**Cost.** None.

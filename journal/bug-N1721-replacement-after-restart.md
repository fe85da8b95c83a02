# N1721: a manual replacement did not halt the release if a restart preceded it

**Found by** a tester (a model), on real processes. The release succeeded and pruned.

**Cause.** Any revision passed once `restart_id` exceeded the submitted version, and later submissions inherit that id.

**Fix.** Another revision passes only if it is a restart of the submitted tasks.

**Cost.** Six restarts during one rollout can evict the submitted version, which halts the release.

**Test.** `ReleaseProgressTest.replacementAfterARestartHaltsTheReleaseAndARestartAloneDoesNot` failed without the fix. The tester's reproduction on real processes passes.

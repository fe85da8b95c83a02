# N280: after a change of an artifact's path, the revert ran the failed release's files

**Found by** an independent tester of the fixes (a model). The second version unpacked the same files from another `path`, and failed. The reverted version ran them too, so the service stayed down.

**Cause.** The fix of [N265](bug-N265-reverted-release-stays.md) kept the first record as retired, although its files had been replaced. The revert took that artifact for unchanged.

**Fix.** A new artifact also succeeds one with which it has a file in common.

**Test.** `TaskFeaturesTest.revertOfAChangedPathRestoresTheEarlierFiles` failed without the fix. The tester's reproduction on real processes passes.

**Cost.** The earlier artifact's other files then count as the task's.

# N269: N265 again, beside another artifact with the same path

**Found by** an independent tester of the fixes (a model).

**Cause.** The fix of [N265](bug-N265-reverted-release-stays.md) took the unchanged artifact for the removed one's successor, and forgot the record.

**Fix.** Only an artifact that the same run has newly unpacked is a successor.

**Test.** `TaskFeaturesTest.unchangedArtifactIsNotTheSuccessorOfARevertedOne` failed without the fix. The tester's reproduction on real processes passes.

**Cost.** None.

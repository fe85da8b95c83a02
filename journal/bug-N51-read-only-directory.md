# N51: a read-only directory in an artifact blocked starts

**Found by** an independent tester of the fixes to sandboxes (a model). Later versions failed with "Permission denied", and since the fix of
D23 so did an archive with repeated members.

**Cause.** Files were deleted from a directory of mode 0555.

**Fix.** Such directories are made writable first.

**Test.** `TaskFeaturesTest.readOnlyDirectoryOfAnArtifactBlocksNoUnpacking` failed without the fix. The tester's reproduction on real
processes passes.

**Cost.** In a volume they stay writable after an update.

# N270: a removed seed's files were deleted by the update of another artifact

**Found by** an independent tester of the fixes (a model). One version had a seed and a program with the same `path`. The next had only a newer program, and the seeded files were gone.

**Cause.** An artifact's identity is its path and its hash, so the new program counted as the successor of both.

**Fix.** If a path loses more artifacts than it gains, only one that shares a file with the new artifact is its predecessor.

**Test.** `TaskFeaturesTest.updatedArtifactIsNotTheSuccessorOfARemovedSeed` failed without the fix. The tester's reproduction on real processes passes.

**Cost.** In that case an old program that shares no file name with the new one stays. A version that replaces a seed by an unrelated artifact with the same `path` cannot be told from an update, and deletes its unchanged files.

# N235: a failed version deleted the files of a removed artifact

**Found by** an independent tester of the fixes to volumes (a model). A version added a newer seed, failed to unpack, and was reverted to one without artifacts. The seeded file was gone.

**Cause.** The first fix of [N110](bug-N110-removed-artifact-as-predecessor.md) deleted it before the unpacking, and the reverted version had no artifact to restore it from.

**Fix.** The file moves to the backup, and returns if the unpacking fails. My first fix replaced nothing, and caused [N265](bug-N265-reverted-release-stays.md). A relative: after a failed update and its revert, a file that the task had changed stayed in the backup, and the task ran on the seed. It now returns.
And a backup that could not be linked deleted all earlier backups; now only those with conflicting names go.

**Test.** `TaskFeaturesTest.failedVersionLeavesTheFilesOfARemovedArtifact` and `revertAfterAFailedUnpackingGetsTheTasksChangesBack` failed without the fix. The tester's reproduction on real processes passes.

**Cost.** One more sync when files move to the backup.

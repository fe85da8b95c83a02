# N111: after a failed unpacking, a later version deleted a task's file

**Found by** an independent tester of workers and volumes (a model). A version failed to unpack, and was reverted to one without artifacts. That task wrote and synced `settings.db`.
The next version with an artifact deleted it.

**Cause.** The list of possibly incomplete files of [D12](bug-D12-truncated-artifact.md) was acted on only by the next unpacking, whatever had run since. The reverted version also saw the incomplete files.

**Fix.** That of [N110](bug-N110-removed-artifact-as-predecessor.md): the step runs before every task of the job, and deletes the files and the list first. It locks the records, because tasks with different artifacts can share a host volume.

**Test.** `TaskFeaturesTest.versionWithoutArtifactsKeepsItsFilesAfterAFailedUnpacking` failed without the fix. The tester's reproduction on real processes passes.

**Cost.** As for N110. The first version of the fix missed absolute paths: [N236](bug-N236-pending-list-behind-absolute-path.md).

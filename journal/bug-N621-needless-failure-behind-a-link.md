# N621: an artifact's update fails for linked files that no task has changed

**Found by** an independent tester of the fixes (a model), as a regression of the fix of N605 and N607. Fixed in 0.4.0.

**Symptom.** An artifact's directory is a link to another volume. A new release fails each start with "cannot update", in two cases: its files there were restored by two different restarts,
or a task has moved them there and the new tar archive has the same content with a later time.

**Cause.** Only the files of the latest restoration count as unchanged, and a different modification time counts as a difference.

**Fix.** With [the manifest of content hashes](artifact-manifest.md), no time matters.

**Test.** `TaskFeaturesTest.updateReplacesLinkedFilesOfTwoRestorations` and `updateReplacesAnUnchangedFileThatTheTaskHasMovedToAnotherVolume`. The start failed in both before.

# N521: an artifact's update destroyed a task's file in another volume

**Found by** an independent tester of the workers (a model). The task had replaced a directory of the artifact with a link to its other volume.

**Cause.** Any file at a recorded path counted as the artifact's own if its ctime preceded the end of the unpacking. A linked or renamed directory brings older files of the task to such paths.

**Fix.** Only a file whose ctime lies within the unpacking is deleted. An older one goes to the backup, and one that a link leads to outside the volume stays as it is.

**Test.** `TaskFeaturesTest.updateChangesNoFileOfAnotherVolumeThroughALink` and `updateKeepsTheTasksFileInADirectoryThatItHasRenamed` failed without the fix. The tester's reproduction on real processes passes.

**Cost.** 10 ms for each volume into which files are unpacked. A file that existed with the artifact's content before its unpacking is kept in the backup at the next update.
An update does not replace a file outside the volume, even if an earlier unpacking wrote it there through a link.

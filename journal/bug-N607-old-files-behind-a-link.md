# N607: releases silently ran old files behind a link to another volume

**Found by** an independent tester of the workers (a model). Releases 1, 2 and 3 all ran the file of release 1. The fix of N521 caused it.

**Cause.** After a `chmod` of the records, or a move of the file, an update could replace the file only through the backup, which silently skips files outside the volume.

**Fix.** A ctime within the unpacking identifies the artifact's file even if the record's own ctime has changed. If a file outside the volume has a later ctime but no later mtime,
and differs from the new artifact's, the start fails with its name and the two remedies.

**Failed attempt.** A comparison with the previous download would decide without a failure, but the unpacking's sandbox does not contain that download.

**Test.** `TaskFeaturesTest.updateFailsIfTheTaskHasMovedAnUnchangedFileToAnotherVolume` and the `chmod` case of `updateReplacesAFileThatWasUnpackedThroughALink` failed without the fix.
On real processes, the tester's case with a `chmod` of the volume runs releases 1, 2 and 3. Those with a move or a `chmod` of the file fail with the message.

**Cost.** Such a start fails until the file is deleted or touched, also if it is a task's older file whose owner or mode has changed.

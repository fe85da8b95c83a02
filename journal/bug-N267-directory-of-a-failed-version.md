# N267: a revert did not restore a file that the failed version had made a directory

**Found by** an independent tester of the fixes (a model). The reverted version ran with an empty directory in place of its file.

**Cause.** The cleanup of an unfinished unpacking deleted its files, but not their directories, and tar skips an existing name.

**Fix.** It also deletes empty directories at the names of recorded files. Doing that at every restoration was rejected: it would delete a task's empty directories at each start.

**Test.** `TaskFeaturesTest.revertRestoresFilesThatTheFailedVersionMadeDirectories` failed without the fix. The tester's reproduction on real processes passes.

**Cost.** None.

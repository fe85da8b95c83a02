# N113: a release ran beside the files of an earlier one

**Found by** an independent tester of workers and volumes (a model). Release 2 failed to unpack and was reverted. Release 3 then had `app-1.jar` beside `app-3.jar`.

**Cause.** The revert restored release 1's files, which were then newer than their record, and so counted as changed by a task.

**Fix.** Restored files are listed in a second record, with a time of its own.

**Test.** `TaskFeaturesTest.restoredFileIsDeletedWithItsArtifactButAChangedOneIsNot` failed without the fix. The tester's reproduction on real processes passes.

**Cost.** As for N112.

# N516: a missing named volume was forgotten, and the job then started with it empty

**Found by** an independent tester of the workers (a model). A version that did not mount the missing volume failed, and the reverted one was healthy on a new directory.

**Cause.** Each start replaced the names in the manifest with those of the directories that existed.

**Fix.** A start only adds names.

**Test.** `DiskVolumeStoreTest.launchThatDoesNotMountAMissingVolumeLeavesItMissing` failed without the fix. The tester's reproduction on real processes passes.

**Cost.** A job that mounts a name again whose directory an operator has deleted is blocked until that directory exists.

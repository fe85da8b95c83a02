# N118: a volume that was put back as documented stayed missing

**Found by** an independent tester of workers and volumes (a model). The operator copied the data to `data.tmp` in the slot's directory, and renamed it. The job stayed blocked.

**Cause.** The manifest remembered every subdirectory that a scan had seen, and the absence of any made the directory incomplete.

**Fix.** The worker reports the missing names, and only one that the job mounts blocks the slot. The first fix kept the mounted names on the worker, and caused [N237](bug-N237-blocked-by-unmounted-volume.md).

**Test.** `DiskVolumeStoreTest.temporaryCopyThatIsRenamedCompletesTheVolume` failed without the fix. The tester's reproduction on real processes passes.

**Cost.** None.

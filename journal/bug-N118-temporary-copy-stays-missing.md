# N118: a volume that was put back as documented stayed missing

**Found by** an independent tester of workers and volumes (a model). The operator copied the data to `data.tmp` in the slot's directory, and renamed it. The job stayed blocked.

**Cause.** The manifest remembered every subdirectory that a scan had seen, and the absence of any made the directory incomplete.

**Fix.** The manifest also lists the names that the latest launch mounts, and only those count.

**Test.** `DiskVolumeStoreTest.temporaryCopyThatIsRenamedCompletesTheVolume` failed without the fix. The tester's reproduction on real processes passes.

**Cost.** One more field in the manifest.

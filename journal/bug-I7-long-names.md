# I7: the longest job names never started

**Found by** an independent tester of inputs (a model). Each task failed with "File name too long".

**Cause.** The directories of logs and volumes have the namespace and the job in one name.

**Fix.** A name that would exceed 255 bytes ends with a hash instead. Such a volume's job is read from its manifest.

**Test.** `TaskFeaturesTest.longestJobNameStarts` and `DiskVolumeStoreTest.volumesOfTheLongestJobNamesAreListedApartAndDeleted` failed
without the fix. The tester's reproduction on real processes passes.

**Cost.** Such a volume is not reported while its manifest is damaged.

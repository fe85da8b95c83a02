# N1653: an artifact's update counted as an addition

**Found by** an independent tester (a model), on real processes.

**How it showed.** Version 1 had no file in the volume, and version 2 had one that the task had already created. Every start failed. The reverse left the old version's files in the volume.

**Cause.** A volume's manifest lists only files, so it has no trace of an artifact without any.

**Fix.** The supervisor records the ids of all artifacts after each unpacking, and passes the previous ones to the unpacker. The record is beside the slot's volumes, or in `run/` for a job with only host volumes.
Inside the volume it would break programs that need an empty directory, such as `initdb`.

**Limit.** The record exists from a volume's first start under this version, and for a shared host volume only on the workers that have run the job.

**Test.** `ContainerVolumeTest.artifactIsUpdatedAlthoughOneVersionHasNoFileInTheVolume` failed without the fix. The tester's script passes.

**Cost.** One small file, which is read at each start.

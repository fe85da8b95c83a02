# N2041: a stale record of artifacts made an update count as an addition

**Found by** an independent tester of the fixes (a model), by reading, and then on real processes.

**How it showed.** Two workers shared a host volume. Version 1 of a job ran on the first, version 2 on the second, and version 3 on the first again.
The files of version 2 stayed in the volume for good. Release 0.4.0 deletes them.

**Cause.** The fix of [N1653](bug-N1653-update-counts-as-added.md) adds the artifacts of the worker's previous start to those of the volume's manifest. Here that gave two previous
artifacts for one new one, which means that the path has lost an artifact, and then only a common file shows an update.

**Fix.** The record counts for a volume only if it has every artifact that the manifest lists as active. Otherwise the manifest alone decides, as in 0.4.0.

**Limit.** A stale record agrees with the manifest if only artifacts without a file in the volume have changed since. The result is then that of a worker which has skipped those versions.

**Test.** `VolumeUpdateTest.updateIgnoresPreviousArtifactsThatContradictTheManifest` failed without the fix. The tester's script passes.

**Cost.** One more pass over the manifest.

# N518: in a volume with two mount points, an artifact's updates left old files

**Found by** an independent tester of the workers (a model). Releases 1 to 4 ran the files of releases 1, 2, 2 and 2.

**Cause.** The unpacking took each mount point for another volume. At the second, it discarded the lists that it had just written, as those of an unfinished run.

**Fix.** An unfinished run is undone once for each volume. A mount point that no artifact targets is left out if another of its volume is targeted.

**Left open in 0.3.0.** If a version moves a mount point within the `path` of an unchanged artifact, the next update leaves old files, because the record keeps the former paths.
Making the mount points part of the record's id was considered and not tried: adding a volume would then replace a task's changes to an unchanged artifact.
`TaskFeaturesTest.artifactIsUpdatedAfterAMoveOfTheMountPoint` failed until [the manifest of content hashes](artifact-manifest.md), which records paths in the volume at each unpacking.

**Test.** `TaskFeaturesTest.artifactIsUpdatedInAVolumeWithTwoMountPoints` failed without the fix. The tester's reproduction on real processes passes.

**Cost.** One `stat` for each volume in each unpacking.

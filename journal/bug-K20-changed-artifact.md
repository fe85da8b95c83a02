# K20: a changed artifact was not unpacked into a volume

**Found by** an independent check of release 0.2.0 (a model). The new version ran the old files.

**Cause.** The unpacking skipped every existing file.

**Fix.** The volume records what was unpacked; see [the design](sharing-a-worker.md#artifacts-in-volumes), and
[N6](bug-N6-artifact-resets-data.md), which that caused.

**Test.** `TaskFeaturesTest.changedArtifactReplacesItsFilesInAVolumeAndNoOthers`. It passes; the fix is older than this file, and I did not
run the test without it.

**Cost.** The volume has a directory `.tiller-artifacts`.

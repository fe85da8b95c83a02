# N472: the fix of N351 did nothing on a server of 0.2.0

**Found by.** An independent tester of the fixes (a model), before the release of 0.3.0.

**Symptom.** A repeat of `volume delete --all` deleted a newer volume.

**Cause.** The write that [records the newest volume](bug-N351-repeated-volume-delete-all.md) used a route that 0.2.0 lacks, so its 404 was not recorded.

**Fix.** It deletes a slot whose index is the volume's id plus 2^30, which no job has.

**Test.** `MockApiTest.repeatedDeletionOfAllVolumesUsesOnlyRoutesOfVersion020`. The tester's reproduction passes.

**Cost.** None: it is another write of the same kind.

# N1930: the deletion of a stale copy erased the volume that had replaced it

**Found by** a model, by reading the code for N1696.

**Symptom.** A volume moves from w1 to w2, and w1's stale copy is deleted while w1 is off. The operator moves the volume back before starting w1's agent, which then deletes it. No restore is needed.

**Cause.** The deletion names only the id, which both directories have.

**Fix.** The manifest of an adopted volume records the adoption's sequence. The deletion of an unclaimed directory is deferred until its worker reports it, if its job has volumes.
If the reported manifest is that of the slot's current copy, the deletion is cancelled, and the directory is unclaimed.

**Cost.** Such a deletion takes one renewal longer. It needs feature level 5, and a worker of 0.5.0 to store the sequence. The deletion of a slot's own volume is still
carried out by id, so it also removes a directory with that id that is put there before the worker connects.

**Test.** `VolumeIdentityTest.deletionOfACopySparesTheCurrentOneThatHasReplacedIt`, `VolumeSyncTest.manifestOfAnAdoptedVolumeGetsTheSequenceOfItsAdoption` and
`DiskVolumeStoreTest.launchKeepsTheAdoptionSequenceOfAManifest` failed before the fix. On real processes, 0.4.0 deletes the volume, and this version lists it as unclaimed.

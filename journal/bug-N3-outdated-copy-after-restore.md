# N3: after a restore, a slot ran on the outdated copy of a moved volume

**Found by** an independent tester of the operator's tools (a model). The volume had been copied to another worker and adopted there after the backup. The first worker's report won.

**Cause.** Only the state knew which copy was current, and the restore dropped that.

**Fix.** A gateway writes the current sequence into the manifest of each unclaimed directory, and an adoption records its own sequence in the slot. A marked directory never returns to a slot
by itself. If the restored state still gives it to a slot, the mark is later than the adoption, so the volume is `missing` until an operator adopts one copy.
A flag would not do: the restored state's claim would look like an adoption, and clear it.

**Limit.** A worker that was offline from the adoption until the restore has no mark. No record of the move exists then, except the second copy, which is listed as unclaimed.

**Test.** `VolumeIdentityTest.releasedCopyOfAForgottenVolumeDoesNotReturn` and `slotWhoseDirectoryWasReleasedInLostEntriesWaitsForAnAdoption`, which failed without the fix, and `VolumeSyncTest`.

**Cost.** The volumes of a namespace that was deleted after the backup need a `volume adopt` after the restore.

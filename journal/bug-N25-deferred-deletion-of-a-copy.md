# N25: a deferred deletion destroyed a copy that an operator put back

**Found by** an independent tester of the fixes of volumes (a model). The worker had been reinstalled without the directory. A rescued copy was later deleted within 5 s.

**Cause.** The fix of [D15](bug-D15-deletion-on-removed-worker.md) dropped an id only when the worker reported the directory, and compared only the id.

**Fix.** An inventory without the directory also ends the deletion, and another cluster's directory is spared.

**Test.** `VolumeSyncTest.inventoryWithoutTheDirectoryEndsItsDeferredDeletion` and `VolumeIdentityTest.deferredDeletionSparesAnotherClustersDirectory`, which failed without the fix.

**Cost.** If the worker returns before its disk is mounted, the deleted directory becomes unclaimed.

# D15: `volume delete` left the data if its worker was removed and rejoined

**Found by** an independent tester of volumes and secrets (a model). The deletion was acknowledged, and the directory stayed.

**Cause.** A deletion was recorded only in its worker's record, which was absent, or was deleted with the worker.

**Fix.** `DeferredDeletions` keeps such ids in `ClusterInfo`, by the worker's name. When a worker of that name reports one, it is told to delete it, and the id leaves the list.
Keeping the ids for ever was rejected: a copy that an operator later restores, in order to adopt it, would be deleted too.

**Limits.** The list is bounded to 64 KiB, and exists from feature level 3. A directory that it no longer covers is listed as unclaimed.

**Test.** `VolumeIdentityTest.removedWorkerThatReturnsDeletesItsDeletedVolume`, in both orders; it failed without the fix.
`deletedVolumeNeverReturnsByItself` had used the removal to lose the deletion. It now restores the directories from a copy, with the same assertions.

**Cost.** Each deferred deletion rewrites `ClusterInfo`.

# N4: a restored cluster gave another cluster's volume to its job

**Found by** an independent tester of the operator's tools (a model). A job started on the data of a worker that had belonged to a staging cluster.

**Cause.** A restore marks a wide range of ids as forgotten, and a manifest named no cluster.

**Fix.** A cluster gets a random id at feature level 3, which a backup holds. Gateways write it into the manifests of the slots' volumes, and a forgotten id returns only if it has no other cluster's id.

**A fix that was not enough.** At first only gateways wrote the id, at the next renewal. The tester's worker stopped before that, so a launch now carries the id too.

**Limit.** A backup from before that level has no id, so the range that its restore forgets accepts any manifest.

**Test.** `VolumeIdentityTest.forgottenIdReturnsOnlyFromThisCluster`, which failed without the fix, and `VolumeSyncTest`.

**Cost.** One more write of each manifest.

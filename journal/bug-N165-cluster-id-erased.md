# N165: a cluster without an id erased the id in a volume's manifest

**Found by** a reading of the code, and confirmed by unit tests.

**Cause.** Below feature level 3, as after the restore of a backup of 0.2.0, a cluster's id is 0. Both a launch and a gateway's correction
wrote that to the manifest. Another cluster could then no longer tell that the volume was foreign, and could have given it to a slot.

**Fix.** Both keep the manifest's id while the cluster has none.

**Test.** `DiskVolumeStoreTest.launchWithoutAClusterIdKeepsTheIdInTheManifest` and `VolumeSyncTest.clusterWithoutAnIdKeepsTheIdInAManifest`
failed without the fix. On real processes, a manifest that was given an id kept it through a launch by a server of 0.2.0. The gateway's correction was not run there.

**Cost.** None.

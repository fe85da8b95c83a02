# N428: the deletion of a volume was dropped if its directory was slow at the agent's start

**Found by** an independent tester of the fixes to workers (a model). The volume returned as `unclaimed`, with its data. The fix of N381 caused it.

**Cause.** The inventory omitted a directory that had not responded yet, and the gateway took that for a finished deletion.

**Fix.** The inventory lists the ids of such directories, from their names, and the gateway reports none of them as absent.

**Test.** `DiskVolumeStoreTest.unresponsiveDirectoryDelaysOnlyItsOwnTasks` and `VolumeSyncTest.unresponsiveDirectoryIsNotReportedAsAbsent` failed without the fix.

**Cost.** A field in the inventory.

# N555: the deletion of a volume was dropped if its directory could not be read

**Found by** a reading of the fix of [N428](bug-N428-deletion-of-stalled-volume.md).

**Cause.** The inventory omitted a directory whose scan had failed with an I/O error, and all directories if `volumes/` could not be listed. The gateway took that for a finished deletion.

**Fix.** The inventory lists the id of such a directory, like that of an unresponsive one. After a failed listing, the previous listing applies. A deletion needs only the directory's name.
An agent that cannot list `volumes/` from its start has no previous listing, and still reports no volumes.

**Test.** `DiskVolumeStoreTest.unreadableDirectoryIsNotAbsentFromTheInventory` and `failedListingOfTheVolumesRemovesNoneFromTheInventory` failed without the fix.
On real processes, a deleted volume on an unreadable mount returned as `unclaimed` before the fix, and is deleted after it.

**Cost.** One more `stat` for each volume in each scan. A deletion stays pending while a mount point fails, and the worker logs that error in each scan.

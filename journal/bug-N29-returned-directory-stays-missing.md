# N29: a directory that was put back stayed `missing`

**Found by** an independent tester of the fixes of volumes (a model). Another worker had held it meanwhile.

**Cause.** The fix of [N3](bug-N3-outdated-copy-after-restore.md) marked it as unclaimed there, and took every mark for a release in lost entries.

**Fix.** Only a mark from before the current epoch can be that.

**Test.** `VolumeIdentityTest.directoryThatWasMarkedInThisEpochReturnsToItsSlot`, which failed without the fix.

**Cost.** None.

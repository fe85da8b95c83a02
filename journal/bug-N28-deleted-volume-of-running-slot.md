# N28: after a restore, a running slot took a deleted volume

**Found by** an independent tester of the fixes of volumes (a model). The current volume's worker connected second, and its volume became unclaimed.

**Cause.** The fix of [N5](bug-N5-volume-of-running-slot.md) let a slot with a task take a volume. Any task still kept the newer of two forgotten volumes from replacing the older.

**Fix.** Only a task whose version mounts volumes counts as a use.

**Test.** `VolumeIdentityTest.newerForgottenVolumeGetsASlotWhoseTasksMountNone`, which failed without the fix.

**Cost.** None.

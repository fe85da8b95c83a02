# N116: the parent of a volume belonged to root

**Found by** an independent tester of workers and volumes (a model). With a volume at `app/data`, an artifact at `app` failed with "Permission denied", and so did the task's own writes to `app`.

**Cause.** The mount point's ancestors were created with the sandbox, as root, after the task's directory had got its owners.

**Fix.** They are created before, for the main command's user.

**Test.** `ContainerVolumeTest.taskOwnsTheParentOfAVolume`, with and without an image, failed without the fix. The tester's reproduction on real processes passes.

**Cost.** None.

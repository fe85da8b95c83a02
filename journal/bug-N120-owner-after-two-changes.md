# N120: a volume kept its owner after a version that ran as a container's root

**Found by** an independent tester of workers and volumes (a model). The job ran as a container's user 1000, then as its root, then without an image, and got "Permission denied".

**Cause.** The volume's record held only the user's id on the machine, which a container's root shares with the task user. So the last change looked like none.

**Fix.** The record tells the two apart.

**Test.** `ContainerVolumeTest.volumePassesFromAContainersRootToTheTaskUser` failed without the fix. The tester's reproduction on real processes passes.

**Cost.** None.

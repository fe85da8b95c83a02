# N519: with a worker's umask of 027, a container's user could not reach its volume

**Found by** an independent tester of the workers (a model). A mount point's parent that the image lacked had mode 0750 and belonged to root.

**Cause.** runc created it with the umask that it had inherited from the worker.

**Fix.** runc runs with umask 022.

**Test.** `ContainerVolumeTest.userReachesAVolumeWhoseParentIsNotInTheImage` failed without the fix. The tester's reproduction on real processes passes.

**Cost.** One more `exec` for each container; not measured.

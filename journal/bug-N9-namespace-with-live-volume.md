# N9: deleting a namespace released the volume of a live task

**Found by** an independent tester of the operator's tools (a model). `volume delete --id` then deleted it under a purged job's stopping task.

**Cause.** `VolumeCommands.releaseVolumes` did not look at the slots' tasks.

**Fix.** The deletion gets 409 until those tasks have exited.

**Test.** `VolumeIdentityTest.namespaceIsNotDeletedWhileATaskUsesOneOfItsVolumes`, which failed without the fix.

**Cost.** A script that purges with `--detach` must wait before it deletes the namespace.

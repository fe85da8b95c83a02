# D1, O1: a system job lost its volume when a worker id was reused

**Found by** independent testers of data and of operations (models). A worker was removed, another got its id, and the first
returned with its disk. Its system task started on an empty volume.

**Cause.** A system slot's index is its worker's id, and a placement overwrote the volume record of the id's previous owner.

**Fix.** `SystemVolumes` already moved the records of empty slots to their workers' ids. Two paths still bypassed it: an update in
place that brought a volume back into the job file, and a stable version with a volume under a canary without one. `JobEdit` now
creates a system volume only if that replaces no record and the worker has none, and records move for either version.

**Test.** Both cases of `PinnedSlotTest.systemVolumeFollowsItsWorkerAcrossAVersionWithoutVolumes` failed without the fix.
`VolumeIdentityTest` covers the reported case, whose reproductions on real processes held before and after.

**Cost.** Such an update stops the task, moves the record, and then starts the new task.

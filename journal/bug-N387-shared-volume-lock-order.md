# N387: two workers that shared two host volumes could deadlock

**Found by** a reading of the second fix of N382, which caused it. On real processes, two tasks were still `starting` after 75 s; no timeout applies to an unpacking.

**Cause.** Each worker locked the volumes in the order of its own paths to them.

**Fix.** Workers lock them in the order of their names. Workers that give the same two directories names in opposite orders can still deadlock, by reading:
`TaskArtifactsTest.workersWithOppositeNamesLockSharedVolumesInTheSameOrder` is expected to fail. An order by inode number was considered and not tried, because
clients of some network file systems make up their own numbers, which would break the order for workers that agree on the names.

**Test.** `TaskArtifactsTest.workersLockSharedVolumesInTheSameOrder` failed without the fix.

**Cost.** None measured; only the order changes.

**Second fix (0.4.0).** No order is needed. A task waits only for its first lock. If a later one is taken, it releases all, and waits for that one first.
`VolumeLocksTest.noLockIsHeldDuringTheWaitForAnother` replaces both tests above. Two workers with opposite names were not run on real processes.

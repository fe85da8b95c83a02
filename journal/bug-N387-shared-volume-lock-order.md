# N387: two workers that shared two host volumes could deadlock

**Found by** a reading of the second fix of N382, which caused it. On real processes, two tasks were still `starting` after 75 s; no timeout applies to an unpacking.

**Cause.** Each worker locked the volumes in the order of its own paths to them.

**Fix.** Workers lock them in the order of their names. Workers that give the same two directories names in opposite orders can still deadlock, by reading.

**Test.** `TaskArtifactsTest.workersLockSharedVolumesInTheSameOrder` failed without the fix.

**Cost.** None measured; only the order changes.

# N71: a revert lowered the count although the stable version fitted the quota

**Found by** an independent tester of the scheduler's fixes (a model). Six tasks of 1 core, after a failed change to two of 3
cores, came back as two under a quota of 10.

**Cause.** The quota check of S8 counted all six slots at the failed version's size.

**Fix.** During a return to the stable version, only as many slots as the larger version had count at its size.

**Left open.** If even that sum exceeds the quota, the count stays low after the large tasks are gone.
`revertRestoresACountThatFitsOnceTheFailedTasksAreGone` is expected to fail.

**Test.** `AutomaticRevertTest.revertCountsOnlyTheFailedVersionsSlotsAtItsSize` failed without the fix.

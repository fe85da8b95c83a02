# N71: a revert lowered the count although the stable version fitted the quota

**Found by** an independent tester of the scheduler's fixes (a model). Six tasks of 1 core, after a failed change to two of 3
cores, came back as two under a quota of 10.

**Cause.** The quota check of S8 counted all six slots at the failed version's size.

**Fix.** During a return to the stable version, only as many slots as the larger version had count at its size.

If even that sum exceeds the quota, the revert keeps the lower count at first, and from feature level 3 stores the stable one in
the job's record. When its rollout has succeeded and the large tasks have exited, the leader tries that count once, as a new version.
A count or `max_surge` that a user sets meanwhile replaces the stored one. It does not retry later, so that a job never grows days
after its revert because another was deleted.

**Test.** In `AutomaticRevertTest`, `revertCountsOnlyTheFailedVersionsSlotsAtItsSize`,
`revertRestoresACountThatFitsOnceTheFailedTasksAreGone` and two cases of `onlyACountThatAUserSetsReplacesTheDeferredOne` failed without the fix.

**Cost.** Two fields in the job's record, and one more version in its history.

# S8, H1, D8: automatic reverts exceeded the quota

**Found by** three independent testers (models). A failing version lowered `count`, other jobs took the freed quota, and the
revert restored the count: 2400m under a quota of 1000m.

**Cause.** Only users' commands were checked against the namespace's limits.

**Fix.** `AutomaticReverts` checks the quota. If the stable version does not fit, the revert raises neither `count` nor
`max_surge`, which the usage has covered all along. A stable version of another type is then not restored. The rollout's detail
says so. The priority rises at most to `max_priority`.

**A relative.** `RandomRolloutTest` found it in 3 of 4,000 seeds. A job counted with the larger of its request and its live
tasks, so a surplus or larger task beside an empty slot was free, and that slot's restart could exceed the quota. `ExcessUsage` now
sums what each slot holds beyond its request, from the slots that change. It replaces a check that only admission made.
`RolloutProgressTest.replacementBesideAStoppingSurplusTaskStaysWithinTheQuota` and `startBesideALargerStoppingTaskStaysWithinTheQuota`
failed without it, and the random test no longer exempts such steps.

**Test.** `AutomaticRevertTest.revertStaysWithinTheQuota` and `revertDoesNotRaiseThePriorityAboveTheLimit` failed without the fix.
The testers' reproductions can stop early, because stopping tasks now count. With a pause of 4 s after each failing version, real
processes reached 2400m before the fix and 1000m after it.

**Cost.** A reverted job can have fewer tasks than its stable version had. Each server visits all slots of a job when the size of its tasks changes.

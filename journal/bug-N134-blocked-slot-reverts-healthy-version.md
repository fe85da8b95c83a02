# N134: a slot that had never fitted got a healthy version reverted

**Found by** an independent tester of the scheduler (a model), on real processes. 4 of 5 slots fitted. With `max_parallel: 2`, as the
manual advises, all four got the new version, and at the deadline the old one again.

**Cause.** The rollout waited for every slot.

**Fix.** A service's rollout can succeed while the job is blocked, if each empty slot is one of the stable version's and has had no
task since before the rollout. A slot that the new version adds, or whose task it stopped, still fails it.

**Test.** `RolloutProgressTest.rolloutPassesOnlyASlotThatDidNotFitBefore` failed without the fix.

**Cost.** None.

**Still open** for a version with higher requirements, since the fix of [N283](bug-N283-oversized-version-after-drain.md).
`RolloutProgressTest.largerVersionPassesASlotThatFitsWithNeitherVersion` is expected to fail.

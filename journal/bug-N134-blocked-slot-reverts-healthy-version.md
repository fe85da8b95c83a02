# N134: a slot that had never fitted got a healthy version reverted

**Found by** an independent tester of the scheduler (a model), on real processes. 4 of 5 slots fitted. With `max_parallel: 2`, as the
manual advises, all four got the new version, and at the deadline the old one again.

**Cause.** The rollout waited for every slot.

**Fix.** A service's rollout can succeed while the job is blocked, if each empty slot is one of the stable version's and has had no
task since before the rollout. A slot that the new version adds, or whose task it stopped, still fails it.

The fix of [N283](bug-N283-oversized-version-after-drain.md) limited that to versions that need no more than the stable one. Any other
version is now tested at `progress_deadline`: it succeeds if the workers, without the job's tasks and those that it can preempt, have room
for no more tasks of the stable version than it has healthy ones.

The reproduction on real processes also failed again, with a submission right after the scale-up. A slot had counted only if the job was
already recorded as blocked. Now it counts if it was empty.

That estimate ignored static ports of other jobs, and the workers to which volumes pin slots, so the version was still reverted. `StableCapacity` now
counts both. A slot whose volume had been missing since before the rollout got any version reverted, and now counts like one that did not fit.

**Test.** `PriorVacancyTest` and `VolumeIdentityTest.rolloutPassesASlotWhoseVolumeWasMissingBeforeIt` failed without that part. In `RolloutProgressTest`, `rolloutPassesOnlyASlotThatDidNotFitBefore`, `rolloutPassesASlotThatWasAddedJustBeforeIt` and `largerVersionPassesASlotThatFitsWithNeitherVersion`
failed without the fix.

**Cost.** A version with higher requirements succeeds only at the deadline. The test visits the slots of all matching workers once, which was
not measured.

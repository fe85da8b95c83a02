# N131: with max_surge, a version that lowered the count and fitted nowhere left no task

**Found by** an independent tester of the scheduler (a model), on real processes. One submission lowered `count` from 2 to 1 and asked
for too much CPU. Slot 0 stopped at once, and slot 1 at the deadline.

**Cause.** The old task in slot 1 counted as a healthy extra slot, so slot 0 stopped although the new version had run nowhere.

**Fix.** While the new version is healthy in no slot, a spare extra slot with an old task is updated first, and no other task stops for
the rollout.

**Test.** `RolloutProgressTest.versionThatLowersTheCountIsTriedInTheExtraSlotFirst` failed without the fix.

**Cost.** Such a rollout takes one start longer.

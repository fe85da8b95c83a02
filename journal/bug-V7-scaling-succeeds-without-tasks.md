# V7: an apply that raised `count` succeeded although no new task started

**Found by** a tester (a model), on real processes.

**Cause.** Failed slots counted as started.

**Fix.** They do so only after a rollout has judged them. A scaling fails at [its deadline](bug-V8-scaling-has-no-deadline.md).

**Cost.** A scaling also failed for an older slot, which was [N2011](bug-N2011-scaling-fails-for-an-older-slot.md).

**Test.** `ReleaseProgressTest.scalingWhoseTaskDoesNotStartHaltsAtTheProgressDeadline` failed without the fix. The tester's reproduction on real processes passes.

# N1724: an unchanged job held the only parallel slot, so the apply that would repair it never began

**Found by** a tester (a model), on real processes.

**Cause.** A job without a fingerprint is uploaded, and the release waited for its tasks as for a change.

**Fix.** A change that keeps the tasks of a job whose last change is done is done at once. If that is not done, the job counts toward the limit only during a rollout.

**Cost.** None.

**Test.** `ReleaseProgressTest.unchangedJobThatLacksTasksDelaysNoApply` and `unfinishedScalingDoesNotDelayTheChangeThatItMayNeed` failed without the fix. The tester's reproduction on real processes passes.

# N1725: while an unchanged job with an image tag was blocked, no apply succeeded

**Found by** a tester (a model), on real processes. A revert then undid all applies since.

**Cause.** That of [N1724](bug-N1724-unchanged-job-stalls-apply.md).

**Fix.** The same.

**Cost.** A job that someone has scaled by hand to the count of its file is done at once, also if its tasks do not fit.

**Test.** `ReleaseProgressTest.unchangedJobThatLacksTasksDelaysNoApply` failed without the fix. The tester's reproduction on real processes passes.

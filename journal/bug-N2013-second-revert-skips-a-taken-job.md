# N2013: a second revert succeeded, and left a job on the version that it should have undone

**Found by** a tester (a model), on real processes. The apply had taken the job from another release, and the first revert's rollout had failed.

**Cause.** The first revert had returned the job to its former owner, and a revert leaves another release's jobs alone.

**Fix.** It retries the job if the owner's record is still the unfinished one that the earlier revert wrote.

**Cost.** None.

**Test.** `ReleaseProgressTest.repeatOfAFailedRevertRetriesAJobThatHasReturnedToItsFormerOwner` failed without the fix. The reproduction on real processes passes.

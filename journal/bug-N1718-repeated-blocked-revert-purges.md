# N1718: the repeat of a blocked revert reported success, and deleted the job that still served

**Found by** a tester (a model), on real processes.

**Cause.** The second revert halted the first, and took only the changes that had not been submitted. The same happened after a failed change.

**Fix.** A revert during a revert follows that one. After a halt, a revert submits again each change that has not succeeded: those in progress first, and the failed ones last, before the deletions.

**Cost.** If a job can never be restored, the created jobs stay until a user deletes them. A repeat of a running revert gets its number instead of 409.

**Test.** `ReleaseProgressTest.repeatOfABlockedRevertKeepsTheJobThatServes` and `repeatOfAFailedRevertRestoresTheOtherJobsAndRetriesBeforeItDeletes` failed without the fix. The tester's reproduction on real processes passes.

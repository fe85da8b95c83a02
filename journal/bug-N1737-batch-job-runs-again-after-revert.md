# N1737: after a revert, an apply ran a completed and deleted batch job again (also V5)

**Found by** two testers (models), on real processes.

**Cause.** The undo set had no fingerprint, so the revert recorded none. A revert also dropped the owner's record of a job that had been deleted before the apply.

**Fix.** That of [N1715](bug-N1715-deleted-batch-job-runs-again.md). The undo set also restores the fingerprint, and the whole record of a job that was absent or stopped.

**Cost.** The fingerprint, in each change of the undo set. A job that 0.4.0 both restored and deleted has neither a fingerprint nor a hash, and still runs once more.

**Test.** `ReleaseBatchTest.jobThatARevertHasRestoredDoesNotRunAgain` and `revertRestoresTheRecordOfADeletedJob` failed without the fix. Both reproductions on real processes pass.

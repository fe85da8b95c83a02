# N1739: a revert did not restore the owner of a stopped or completed job (also V10)

**Found by** two testers (models), on real processes.

**Cause.** The undo set had an owner only beside a definition.

**Fix.** It saves the owner's record also if the job was stopped or absent, or if only the owner changes.

**Cost.** That record, in the undo set.

**Test.** `ReleaseProgressTest.revertReturnsAStoppedJobToItsFormerOwner` and `ReleaseBatchTest.revertOfAPruneOwnsACompletedJobAgainWithoutRunningIt` failed without the fix. Both reproductions on real processes pass.

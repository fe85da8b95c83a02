# N1715: an unchanged apply ran a completed batch job again (also Q1, V4)

**Found by** three testers (models), on real processes. The job had an image tag, and had been deleted, as happens after 24 hours.

**Cause.** Only the client's fingerprint remembered the run, and the CLI uploads a job with a tag regardless. The servers took every absent job for new.

**Fix.** The owner's record has hashes of the resolved spec, and the run's outcome. The upload's check and the leader both consult it, so a deletion between the two starts no run either. A change of labels or priority starts none, nor does a change of resources after a completion. See [the design](release-records.md).

**Cost.** About 25 bytes for each batch job, and one serial transaction when one is deleted. Of a job that 0.4.0 deleted, the digest is unknown, so a moved tag does not run it until its file changes.

**Test.** `ReleaseBatchTest.deletedJobRunsAgainOnlyForOtherWork`, `deletedJobThatDidNotCompleteRunsAgainWithOtherResources`, `jobThatIsDeletedAfterItsUploadDoesNotRunAgain` and `recordOfLevel4LearnsItsRunWhenTheJobIsDeleted` failed without the fix. The three reproductions on real processes pass.

# O7: a restored cluster certified a revoked key

**Found by.** An independent tester of the operator's tools (a model), on version 0.2.0.

**How it showed.** A worker was revoked before a backup. With the restored cluster's join token, it became ready with the same
key.

**Cause.** The restore cleared every worker's key hash, which is what an enrolment is compared with.

**Fix.** It keeps the hash of a revoked key. A worker whose key a new cluster refuses enrols a new one, as it does without a
restore.

**Test.** `RevokedKeysTest.workerThatWasRevokedBeforeABackupEnrolsANewKeyAfterTheRestore`.

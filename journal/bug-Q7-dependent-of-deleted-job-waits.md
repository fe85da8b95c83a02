# Q7: a changed batch job waited for ever for its completed and deleted dependency (also V9)

**Found by** two testers (models), on real processes. The apply succeeded with a warning.

**Cause.** The release counted the deleted job as present, and `depends_on` needed its record.

**Fix.** The deletion of a job writes its outcome into the owner's record. A completion satisfies the jobs of the same release, and their children. After any other outcome, or an unknown one, an apply that changes the dependent job is refused, and a revert warns. See [the design](release-records.md).

**Cost.** A dependency that 0.4.0 deleted has an unknown outcome, so it must be run again or leave `depends_on`.

**Test.** `ReleaseBatchTest.dependentRunsAfterItsCompletedDependencyIsDeleted` and `dependentOfADeletedJobThatDidNotCompleteIsRefused` failed without the fix. Both reproductions on real processes pass.

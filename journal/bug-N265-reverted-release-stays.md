# N265: after an automatic revert, the corrected release ran the failed release's files

**Found by** an independent tester of the fixes (a model). A version added an artifact, failed, and was reverted to one without it. The next version had a corrected
artifact, and ran the old files.

**Cause.** The first fix of [N235](bug-N235-failed-version-deletes-seed.md) forgot an artifact as soon as a task started without it. I had seen this consequence, thought it rare, and changed a test and the manual to accept it.
An automatic revert makes it ordinary. The same happened before that fix whenever the revert also changed another artifact.

**Fix.** A record is retired, not forgotten, unless an artifact with its path succeeds it. A later artifact moves its unchanged files to the backup. If they return after a failure, they get a record with a new time, so they still count as unchanged.

**Test.** `TaskFeaturesTest.artifactOfARevertedVersionIsReplacedByTheNextRelease`, `failedVersionLeavesTheFilesOfARemovedArtifact`, and the restored expectation of
`filesOfARemovedArtifactOutlastAnArtifactThatIsAddedLater` failed without the fix. The tester's reproduction on real processes passes.

**Cost.** Those old files stay in the backup, and the removed artifact's other files stay in the volume.

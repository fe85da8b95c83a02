# T7: a test of artifacts once got no output

**Found by** CI at `2922f814`, on a busy machine. **Open; the cause is unknown, and may be the product's.**

**Symptom.** In `TaskFeaturesTest.failedVersionLeavesTheFilesOfARemovedArtifact`, the last task, which adds a removed artifact again, printed nothing instead of the new file's content.
The test keeps neither the task's report nor its standard error, so a failed start, a missing file and a lost log cannot be told apart.

**Attempt.** The same five tasks ran 37 more times, as root and as an ordinary user, and gave the right output each time. No test shows the failure reliably, and the test is unchanged.

**Cost.** None, because nothing was fixed.

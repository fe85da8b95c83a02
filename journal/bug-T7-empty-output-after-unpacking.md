# T7: a test of artifacts once got no output

**Found by** CI at `2922f814`, on a busy machine. **Open; the cause is unknown, and may be the product's.**

**Symptom.** In `TaskFeaturesTest.failedVersionLeavesTheFilesOfARemovedArtifact`, the last task, which adds a removed artifact again, printed nothing instead of the new file's content.
The test kept neither the task's report nor its standard error, so a failed start, a missing file and a lost log could not be told apart.

**Attempt.** The same five tasks ran 37 more times, as root and as an ordinary user, and gave the right output each time.

**Second attempt.** By the durations in CI's report, the test ended about 0.3 s early, which suggests a failed start rather than lost output. It also coincided with the supervisor's
periodic deletion of old directories and downloads. A reading of those two, of the copying of output and of the unpacking found no race. The five tasks then ran about 1,450 more times
as an ordinary user, on a machine with a load of 70 to 90, most of them while that deletion was triggered at least once a second. Each of the 7,255 tasks had the right result and output.
The test now shows the report and the standard error of a task that did not complete. No test shows the failure reliably.

**Cost.** None, because nothing was fixed.

# N151: a stop left tasks running if the job was submitted again at once

**Found by** a model that tried a lead on real processes. After a stop and a submission that the leader decided together, 3 of 4 old
tasks kept running under a rollout.

**Cause.** A stop only marks the job. The submission cleared the mark before the reconciler had seen it.

**Fix.** From feature level 3 the new run stores the stop's version, and each task of an earlier version is stopped as `job_stopped`.

**Test.** `RolloutProgressTest.stopEndsEveryTaskAlthoughTheJobRunsAgainAtOnce` failed without the fix. A tester's script of stops and submissions without a pause passes on real processes.

**Cost.** One field in the job's record.

# N469: a scaling that did not fit gave `rollout.succeeded`

**Found by** an independent tester of the fixes (a model), in the fix of [N346](bug-N346-rollout-events-of-blocked-job.md), before the release of 0.3.0.

**Symptom.** `job scale web 50`, where three tasks fitted, gave `rollout.succeeded` for a version that had no rollout. So did a drain that left the job without a task.

**Cause.** Events come from the entry alone, so every write of a blocked job repeated its rollout's status, under the job's current version.

**Fix.** The leader marks the write that changes the status of a blocked job's rollout, and only that has the event.

**Test.** `BlockedJobViewsApiTest.rolloutOfABlockedJobHasItsEvents` now also requires that the scaling has none, which failed without the fix. The tester's script passes on real processes.

**Cost.** One lookup for each write of a blocked job's record, and a field in the entry that no state holds. While a server of 0.2.0 leads, these events are missing, as before.

# N191: a rollout that was reverted automatically had no `rollout.failed` event

**Found by.** An independent tester who checked recorded histories (a model).

**Symptom.** With the default `auto_revert`, the events of a failed deploy were `job.reverted` and `rollout.succeeded`.

**Cause.** An event shows a record's new state, and the revert replaces the rollout in the step in which it fails.

**Fix.** The revert also gives `rollout.failed`, for the failed version. It is among the last events of its entry, so that the others keep their cursors.

**Test.** `FailedRolloutApiTest.taskThatCausedARevertIsKnownAfterARestartFromASnapshot`.

**Cost.** None.

# N384: adding `stop_signal: SIGTERM` left running tasks with the image's signal

**Found by** an independent tester of the fixes (a model), by reading.

**Cause.** The flag of [K34](bug-K34-valid-images.md) lies outside the revision, so that the upgrade replaces no task. Clearing it replaced none either.

**Fix.** A second flag marks an explicit SIGTERM, and is part of the revision. Adding the field, removing it and a revert therefore replace tasks like any other change.

**Failed attempt.** A submission that cleared the first flag restarted the job. That missed removals and reverts, and caused [N426](bug-N426-revert-restarts-stable-tasks.md).

**Test.** `RestartTest.explicitDefaultStopSignalReplacesTheTasksThatHaveTheImagesSignal` and `removalOfTheExplicitDefaultStopSignalAndItsRevertReplaceTheTasks` failed without their fixes.

**Cost.** A rollout, and a field of the spec. Version 0.2.0 stored both forms alike, and an unchanged submission must replace no task. So for a job from that version, until its
image changes, the removal of `stop_signal: SIGTERM` applies only to new tasks.

**Open.** `RestartTest.removalOfTheExplicitDefaultStopSignalReplacesTheTasksOfALegacyJob` shows that case, and is expected to fail: the removal creates no task.
The third step of `explicitDefaultStopSignalReplacesTheTasksThatHaveTheImagesSignal` asserts today's result for the same submissions, so a fix must change that step.

# N384: adding `stop_signal: SIGTERM` left running tasks with the image's signal

**Found by** an independent tester of the fixes (a model), by reading.

**Cause.** The flag of [K34](bug-K34-valid-images.md) lies outside the revision, so that the upgrade replaces no task. Clearing it replaced none either.

**Fix.** A second flag marks an explicit SIGTERM, and is part of the revision. Adding the field, removing it and a revert therefore replace tasks like any other change.

**Failed attempt.** A submission that cleared the first flag restarted the job. That missed removals and reverts, and caused [N426](bug-N426-revert-restarts-stable-tasks.md).

**Test.** `RestartTest.explicitDefaultStopSignalReplacesTheTasksThatHaveTheImagesSignal` and `removalOfTheExplicitDefaultStopSignalAndItsRevertReplaceTheTasks` failed without their fixes.

**Jobs of 0.2.0** store both forms alike. Version 0.3.0 dropped the second flag for them, so that an unchanged submission replaced no task. The removal of the
field then reached only new tasks. That special case is deleted. `RestartTest.removalOfTheExplicitDefaultStopSignalReplacesTheTasksOfALegacyJob` was expected to fail with it.

**Cost.** A rollout, and a field of the spec. The next submission of a job from 0.2.0 with an image, `stop_signal: SIGTERM` and no `command` replaces its tasks once.

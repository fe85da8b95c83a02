# N384: adding `stop_signal: SIGTERM` left running tasks with the image's signal

**Found by** an independent tester of the fixes (a model), by reading.

**Cause.** The flag of [K34](bug-K34-valid-images.md) lies outside the revision, so that the upgrade replaces no task. Clearing it replaced none either.

**Fix.** A submission that clears the flag also restarts the job, as any other change of `stop_signal` replaces its tasks. On real processes, the task got SIGQUIT before, and gets SIGTERM now.

**Test.** `RestartTest.explicitDefaultStopSignalReplacesTheTasksThatHaveTheImagesSignal` failed without the fix.

**Cost.** A rollout, which the history shows as a restart. Removing `stop_signal: SIGTERM`, or a revert between the two forms, still applies only to new tasks.

# N480: `task logs JOB` skipped a task whose init command had failed

**Found by** an independent tester of the fixes (a model). The command printed an older task's output, or "has no started task". The fix of N442 caused it.

**Cause.** Such a task has no start time, and the reason `failed`. Under a server of 0.2.0, a task that exits at once has no start time either.

**Fix.** A task without a start time is skipped only if it is still starting, or was stopped or lost.

**Test.** Four new cases of `MockApiTest.logsOfAJobSkipATaskThatWasStoppedBeforeItsStart` failed without the fix.

**Cost.** None measured; only the CLI's selection changed.

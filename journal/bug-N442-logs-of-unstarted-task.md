# N442: `task logs JOB` selected a task that had never started

**Found by** an independent tester of the clients (a model), by reading. After a starting task was stopped, the command selected it instead of the job's running task.

**Cause.** Every state but `starting` counted as started.

**Fix.** The task must have a start time. A task that ended by itself still counts ([N480](bug-N480-logs-of-failed-init-command.md)).

**Test.** `MockApiTest.logsOfAJobSkipATaskThatWasStoppedBeforeItsStart` failed without the fix.

**Cost.** The output of an init command whose task was stopped needs the task's id.

# N296: a script whose interpreter is missing ends as `failed`

**Found by** an independent tester of the workers (a model), as a lead, which a developer repeated.

**How it showed.** The task ended as `failed` with exit code 127, although its program never ran, which is otherwise `start_failed`.

**Cause.** The launch shell announces the start before its `exec`, whose failure then looked like an exit of the program.

**Fix.** Without an image, a shell whose `exec` has failed takes another process name and stops until the supervisor has seen that. On real processes the
task now ends as `start_failed`.

**Open** in a container, where the task ends as `failed` with exit code 1. runc writes its PID file before the `exec`, and its only sign of the failure is a
line on the program's standard error. A program that ran could print the same, and would then get a further attempt.
`ContainerTest.scriptWithAMissingInterpreterFailsToStart` is expected to fail.

**Test.** `ExecDriverTest.scriptWithAMissingInterpreterFailsToStart` failed without the fix.

**Cost.** One more read of `/proc` in each poll for the `exec`. While the supervisor has no free descriptor, it delays the report of a start.

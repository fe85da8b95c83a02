# W16: tasks in init commands kept later tasks of their worker from starting

**Found by** an independent tester of the workers (a model). Beside 36 tasks with a file of 240 kB each, a task of priority 1000 did not start in 45 s.

**Cause.** An assignment lists 8 MiB of launches, oldest first, and a launch counted until its main command had started.

**Fix.** A task on which the worker has reported has been received, so it comes last in the window. If it does not fit, only its id is listed,
because an agent kills a task that an assignment omits. An agent that cannot take a withheld id gets it as an unhealthy task's, and reports the start once the task is healthy or has ended.

**Relative.** A task that waited for its predecessor's exit sent no report: [N166](bug-N166-successors-fill-launch-window.md).

**Test.** `AssignmentSenderTest.preparingTasksHoldBackNoLaterTask`, which failed without the fix.

**Cost.** None.

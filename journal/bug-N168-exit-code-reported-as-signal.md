# N168: a task that exited with 130 was reported as "killed by signal 2"

**Found by** an independent tester of the workers (a model), by reading the code.

**Cause.** The shell and runc that wait for a program report signal N as the exit code 128 + N. The worker took every such code for a signal.

**Fix.** The detail names both: "killed by signal 2, or exit code 130". Telling them apart would need a parent that reports the raw wait status, which runc does not.

**Test.** `ExecDriverTest.signalToTheTasksOwnProcessGroupReachesNothingElse` checks the text.

**Cost.** None.

# W2: `kill 0` in an exec command reached other tasks

**Found by** an independent tester of the workers (a model). It ended a non-root worker's supervisor, and on a root worker the exec commands
of other tasks.

**Cause.** Exec commands stayed in the supervisor's process group, which spans PID namespaces.

**Fix.** Exec commands and checks start in a session of their own.

**Test.** `TaskEndTest.signalToTheProcessGroupOfAnExecCommandReachesNothingElse` failed without the fix. The tester's reproduction on real
processes passes.

**Cost.** None.

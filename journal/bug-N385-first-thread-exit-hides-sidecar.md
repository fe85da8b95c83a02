# N385: a sidecar's exit with 0 was ignored once the main program's first thread had exited

**Found by** a reading of the code, during the second fix of [W21](bug-W21-sidecar-exit-order.md). The task kept running without its sidecar.

**Cause.** The check whether the main program is exiting read only the flags of its first thread, which can exit long before the others.

**Fix.** It reads those of every thread.

**Test.** `TaskEndTest.sidecarFailsTheTaskAfterTheFirstThreadOfTheMainCommandHasExited` failed without the fix. It runs a real agent and supervisor.

**Cost.** Up to one read of `/proc` for each thread, at the exit of a command of a task with sidecars.

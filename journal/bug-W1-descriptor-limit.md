# W1: a supervisor without a free descriptor killed nothing

**Found by** an independent tester of the workers (a model). At the supervisor's limit of open files, a task outlived its lease and ran
beside its replacement.

**Cause.** `ProcessHandle.destroyForcibly` and `isAlive` first open `/proc/PID/stat`, and send no signal if that fails. The task then
counted as killed, which disarmed the kernel timer.

**Fix.** Signals use `kill(2)`, which cannot fail for the supervisor's own descendants. The kill of an exec command or a check repeats until
it has exited. An unreadable cgroup counter no longer replaces a result, and a failed `accept` no longer ends the supervisor.

**Rejected.** Keeping the kernel timer armed until the exit is seen. The timer can only send the same SIGKILL, and one slow exit would then
end all tasks with longer leases.

**Test.** `SupervisorLimitsTest.signalsReachTasksWithoutAFreeDescriptor` failed without the fix. The tester's reproduction no longer reaches
the limit, because the process budget refuses that many tasks. With the limit lowered after their start, it showed two copies without the
fix, and one with it.

**Cost.** None.

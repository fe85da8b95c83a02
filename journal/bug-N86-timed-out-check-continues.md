# N86: in a container, a check that timed out could run its next command

**Found by** an independent tester of the fixes (a model), on real processes. `probe || kill 1` ran its `kill` at the first timeout, and so
ended the task.

**Cause.** To avoid zombies ([K36](bug-K36-container-zombies.md)), children were killed while their parents ran. Resource limits kept those
from forking and from opening files, but not from any other system call.

**Fix.** All of the check's processes are stopped first, and none is continued. A parent is traced with `ptrace`, and each of its system
calls is replaced with `wait4`, until its killed children are gone. Then it is killed too.

**Test.** `ContainerTest.checkThatTimesOutRunsNoBuiltinCommand` failed without the fix. `sleep 100 || kill 1` leaves the task running on
real processes. Both ran on x86-64; the register layout for ARM64 has not been run.

**Cost.** A thread for each kill. A parent is killed without reaping if it cannot be traced, as under `kernel.yama.ptrace_scope=3`, on other
architectures or in a 32-bit program, or if it makes no system call for 5 s.

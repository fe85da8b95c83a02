# K36: checks that timed out left zombies in a container

**Found by** an independent tester (a model). 19 zombies accumulated in 45 s.

**Cause.** The check's processes were killed together, so the children passed to the container's PID 1, which is the job's program and may
reap nothing.

**Fix.** The supervisor stops the processes of a check or exec command, and kills them from the leaves up. Before it kills a parent, it
makes that reap its children, also those that it would never have waited for. [N86](bug-N86-timed-out-check-continues.md) says how.

**Failed attempts.** At first the parents kept running while their children were killed. That caused [N30](bug-N30-timed-out-check.md) and
N86, and missed a child that its parent never waits for.

**Open** for a process whose parent has exited earlier. The kernel looks for a subreaper only within the PID namespace of the exiting
parent, so nothing outside the container can adopt the orphan. Inside, it would take another PID 1, whereas the documentation promises that
the program is PID 1, or a helper that runs in every image, which a Java distribution lacks. Forcing `wait4` on the program itself would
interrupt its system calls, and could take an exit status that it expects. `orphanOfACheckLeavesNoZombie` is expected to fail.

Four approaches were then tried in bare PID namespaces, without runc:

| Approach | Result |
|---|---|
| A subreaper outside the namespace | PID 1 still gets the zombie. |
| The check is a subreaper | PID 1 gets the zombie once the check has exited. |
| A nested PID namespace for the check | No zombie. But the check is then PID 1, and cannot signal the program. `runc exec` has no such option. |
| A `ptrace` stop of PID 1, to make it wait for that one process | Its `epoll_wait` fails with EINTR, and a write of 1 MiB to a pipe returns 65,536. That is worse than a zombie. |

**Test.** `ContainerTest.checkThatTimesOutLeavesNoZombie` and `checkThatTimesOutWithABackgroundProcessLeavesNoZombie` failed without their
fixes. The tester's reproduction on real processes passes.

**Cost.** As for N86.

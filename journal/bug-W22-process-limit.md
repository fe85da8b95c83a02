# W22: one task's threads ended a non-root worker's supervisor

**Found by** an independent tester of the workers (a model). With `ulimit -u 4096`, a task that leaked threads made other tasks' checks
fail, and the supervisor exit.

**Cause.** One task could have the worker's whole limit, against which the kernel also counts the supervisor's threads.

**Fix.** A task gets at most half of the least of the worker's `ulimit -u`, its cgroups' `pids.max`, `pid_max` and `threads-max`. A non-root
worker's tasks create their user namespaces under three quarters of `ulimit -u`, which the kernel applies to their sum.

Several tasks together could still reach `pid_max` or an enclosing `pids.max`: under `pids.max=1500`, three leaking tasks ended the supervisor.
So the tasks' `pids` cgroups now share a parent with three quarters of those limits, and without cgroups `RLIMIT_NPROC` has that value. A check
that fails for a refused fork while other tasks fill the parent counts as not started; see [N266](bug-N266-check-near-process-limit.md).

**Test.** `SupervisorLimitsTest.taskOfAnOrdinaryUserGetsOnlyHalfOfTheWorkersProcessLimit` and `tasksTogetherLeaveProcessesForTheWorker` failed
without their fixes. The tester's reproduction and a script with the three tasks pass on real processes, with cgroup version 1. For version 2,
`CgroupDetectorTest` checks only the files that are written, and `bin/check-systemd`, which passed at `873a644`, only one task's limit.

**Cost.** A task gets fewer than its `resources.processes` on a worker that has less than twice as many. While the tasks together are at their
limit, none of them can fork.

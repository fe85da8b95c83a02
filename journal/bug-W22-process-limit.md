# W22: one task's threads ended a non-root worker's supervisor

**Found by** an independent tester of the workers (a model). With `ulimit -u 4096`, a task that leaked threads made other tasks' checks
fail, and the supervisor exit.

**Cause.** One task could have the worker's whole limit, against which the kernel also counts the supervisor's threads.

**Fix.** A task gets at most half of the least of the worker's `ulimit -u`, its cgroups' `pids.max`, `pid_max` and `threads-max`. A non-root
worker's tasks create their user namespaces under three quarters of `ulimit -u`, which the kernel applies to their sum.

**Open.** Several tasks together can still reach `pid_max` or an enclosing `pids.max`.

**Test.** `SupervisorLimitsTest.taskOfAnOrdinaryUserGetsOnlyHalfOfTheWorkersProcessLimit` failed without the fix. The tester's reproduction
on real processes passes.

**Cost.** A task gets fewer than its `resources.processes` on a worker that has less than twice as many.

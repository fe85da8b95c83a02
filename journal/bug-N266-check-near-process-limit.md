# N266: a failing check did not count while other tasks were near the limit of processes

**Found by** an independent tester of the fix of [W22](bug-W22-process-limit.md) (a model). Two tasks held 579 of the 600 processes. Another task's check exited
with 1, 28 times in a row, and the task stayed healthy.

**Cause.** That fix discarded every failure within 32 processes of the limit, without evidence that the check had lacked a process.

**Fix.** It is discarded only if the cgroup also counted a refused fork during the check.

**Test.** `SupervisorLimitsTest.checkFailsAlthoughOtherTasksAreNearTheLimitOfProcesses` failed without the fix. The tester's reproduction on real processes passes.

**Cost.** A read of `pids.events` before each command check. With cgroup version 2 from Linux 6.11, the count also includes the forks of other tasks that the shared limit refuses.

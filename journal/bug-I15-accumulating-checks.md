# I15: timed-out checks of a throttled task accumulated

**Found by** an independent tester of inputs (a model). The supervisor had 592 child processes after 90 s, for one task with `cpu: 10m`.

**Cause.** The `timeout` program that should kill a check started only after other programs had run in the throttled cgroup, and the next
check did not wait.

**Fix.** The supervisor kills the check itself, and the next one waits for its exit. The task's cgroup is deleted only after those exits.

**Test.** `TaskEndTest.checksOfAThrottledTaskDoNotAccumulate` failed without the fix. In the tester's reproduction on real processes, the
supervisor has 2 children.

**Cost.** None.

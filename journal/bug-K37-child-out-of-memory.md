# K37: nothing reported that a task's child was killed for memory

**Found by** an independent tester (a model). The task stayed healthy, and no status, event or log named the kill.

**Cause.** The cgroup's counter was read only when a command failed.

**Fix.** The supervisor reads it every 2 s and at the task's end, and writes each increase to the task's standard error. The task continues,
since many programs replace a killed child.

**Test.** `TaskEndTest.outOfMemoryKillOfAChildProcessIsLogged` failed without the fix. The tester's reproduction on real processes passes.

**Cost.** One read of a cgroup file for each task every 2 s.

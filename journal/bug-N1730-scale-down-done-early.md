# N1730: an apply that moved tasks between two jobs within a full quota halted halfway

**Found by** a tester (a model), on real processes.

**Cause.** A scale-down was done while its tasks still held the quota, so the next change was refused and not retried.

**Fix.** It is done once its surplus tasks have exited.

**Cost.** A release waits for `shutdown_delay` and `stop_timeout` of those tasks, as for a prune.

**Test.** `ReleaseProgressTest.scalingIsDoneOnceItsSurplusTasksHaveExited` failed without the fix. The tester's reproduction on real processes passes.

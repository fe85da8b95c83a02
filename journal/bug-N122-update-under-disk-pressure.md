# N122: an update stopped a task that could not start again under disk pressure

**Found by** an independent tester of the workers (a model), on real processes. A database had filled its disk to the reserve. A change
of a secret restarted it, and neither its successor nor the revert could be placed.

**Cause.** The rollout stopped a task whose only possible worker took no new tasks.

**Fix.** A system task, or one with a volume, keeps running until the pressure has ended. A service's rollout waits for that without a
deadline, and says so. A system job's passes the worker, like one that is away.

**Test.** Both cases of `RolloutProgressTest.taskThatCannotMoveIsUpdatedOnlyAfterItsWorkersDiskPressure` failed without the fix.

**Cost.** Such a task keeps its old version, and its old secret, until space is freed.

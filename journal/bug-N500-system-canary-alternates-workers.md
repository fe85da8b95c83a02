# N500: a former service's tasks restarted in a loop beside a system canary

**Found by** an independent tester of the fixes (a model). It was a regression of the fix of N254, which that of N492 did not close.

**Symptom.** A service with a static port, whose slot 0 ran on the second worker, became a system job with `canary: 1`. Its two tasks restarted in turn, about 260 times in 20 s. The canary never started, and the version was reverted.

**Cause.** The task that blocked the canary was stopped as `UPDATED`, so its slot counted as a canary too. The surplus selection was released, the first slot
started the old version on the other worker, and there it blocked the new canary.

**Fix.** Before the promotion, a blocking task stops as `REBALANCED`. A selected canary that fits once the old tasks have left stays selected, and each
pass tries its worker before the job requests others for the tasks that left. `BlockingTasks` now holds the rules for these tasks.

**Test.** In `CanaryCapacityTest`, `systemCanaryStartsAlthoughEachOldSlotIsOnAnotherSlotsWorker` and
`systemCanaryInANewSlotGetsTheCapacityOfTheTaskThatLeftItsWorker` failed without the fix. The tester's script passes on real processes.

**Cost.** None measured. A job gets one pass a second while it has both a vacancy of the system version and a task on another slot's worker.

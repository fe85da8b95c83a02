# N295: an oversized task can block its own revert

**Found by** a developer (a model), in the controller's test fixture. It was not run on real processes.

**How it showed.** One task of a failed version filled the only worker. The revert did not replace it.

**Cause.** The revert's empty slots use up `max_parallel`, so the budget allows no further stop.

**Open.** No fix keeps the availability budget. The oversized task is healthy and is the job's only one, and the stable version fits only once it has
stopped. The budget promises that no healthy task stops while `max_parallel` slots are unavailable. The user can raise `max_parallel`, or stop that task.

**Test.** `RolloutProgressTest.revertReplacesAHealthyTaskThatFillsTheOnlyWorker` is expected to fail, and
`higherMaxParallelReplacesAHealthyTaskThatFillsTheOnlyWorker` shows the way around.

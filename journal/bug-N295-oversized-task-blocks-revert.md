# N295: an oversized task can block its own revert

**Found by** a developer (a model), in the controller's test fixture. It was not run on real processes.

**How it showed.** One task of a failed version filled the only worker. The revert did not replace it.

**Cause.** The revert's empty slots use up `max_parallel`, so the budget allows no further stop.

**Open.** No fix keeps the availability budget. The oversized task is healthy and is the job's only one, and the stable version fits only once it has
stopped. The budget promises that no healthy task stops while `max_parallel` slots are unavailable. The user can raise `max_parallel`, or stop that task.

**Attempt.** A blocked automatic revert was allowed to stop one healthy task beyond the budget, while no task was starting. In the controller's fixture the job then
ended on the stable version. The simulator's check of the availability budget failed in 13 of 400 seeds, which all pass without that change, so it was discarded.

**Test.** `RolloutProgressTest.revertReplacesAHealthyTaskThatFillsTheOnlyWorker` is expected to fail, and
`higherMaxParallelReplacesAHealthyTaskThatFillsTheOnlyWorker` shows the way around.

**Cost.** None, because nothing was fixed.

# A result was reported for another task with the same id

**Found by** an independent tester of the workers (a model). It was a lead from reading: a worker that moves to another cluster or history
keeps its supervisor.

**Cause.** The agent stopped a task whose id now had another launch, but sent that task's reports, including `completed`.

**Fix.** Such a task is reported only as `worker_stopped`, so the slot gets a new one.

**Test.** `AgentTest.resultIsNotReportedForAnotherTaskWithTheSameId` failed without the fix. It was not tried on real processes.

**Cost.** None.

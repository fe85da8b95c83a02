# S30: Pinned slots preempted too many tasks

**Found.** By an independent tester of the scheduler (a model). Two slots with volumes on two workers stopped three
tasks.

**Cause.** The planner knows only the set of workers, and freed capacity for both slots on one of them.

**Fix.** The leader preempts on each worker for at most the empty slots that have their volume there. The next search
finds the others.

**Tests.** `PreemptionRulesTest.pinnedSlotsPreemptOnlyWhatEachNeedsOnItsWorker`. The tester's reproduction on real
processes passes now.

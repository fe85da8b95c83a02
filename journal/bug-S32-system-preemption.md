# S32: A system job could not be preempted

**Found.** By an independent tester of the scheduler (a model). A system job of priority 0 kept a job of priority 1000
blocked.

**Cause.** The code exempted system tasks, which no document said.

**Fix.** They are preempted by priority, and return when their worker has capacity.

**Tests.** `PreemptionRulesTest.systemTaskOfLowerPriorityIsPreemptedAndReturns`, and the model in `PreemptionTest`. The
tester's reproduction on real processes passes now.

**Cost.** A system job that must always run now needs a high priority.

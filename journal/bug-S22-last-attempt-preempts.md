# S22: A last attempt preempted although its own worker was idle

**Found.** By an independent tester of the scheduler (a model). A batch job of priority 60 failed twice on an idle
worker, and then stopped the only task of a service.

**Cause.** The failed worker stayed excluded as long as preemption could free another.

**Fix.** If the task fits on the worker where it failed, and the alternative is a victim, it goes to that worker. This
covers batch victims too.

**Tests.** `PreemptionRulesTest.lastAttemptUsesItsIdleWorkerBeforeItPreempts`. The tester's reproduction on real
processes passes now.

# O8: above the state budget, an upgraded agent was silently refused

**Found by** an independent tester of the operator's tools (a model). Its worker stayed `disconnected`, its tasks lost their leases, and nothing replaced them.

**Cause.** A registration is also a renewal. `WorkerCommands` rolled it back if new attributes raised the charge beyond 110% of the budget,
or beyond 100% for a worker that had not yet joined, as after a restore. A state that 0.1.0 stored can be far above that.

**Fix.** The budget refuses only a worker's enrolment, which gets an error. A known worker always registers.
Keeping the old attributes and accepting only the renewal was rejected: the worker would be placed by attributes that it no longer has.

**Test.** `StateBudgetTest.knownWorkerRegistersWithMoreAttributesFarBeyondTheBudget`, which failed without the fix.

**Cost.** Known workers' attributes can exceed the budget, by at most 32 KiB of text for each worker.

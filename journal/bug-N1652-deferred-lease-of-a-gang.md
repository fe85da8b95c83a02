# N1652: revoking a deferred lease stopped a gang's running tasks

**Found by** a model, on real processes. A gang was placed just after a change of leader, while one worker's agent paused for 2 s. Its waiting task was lost at once, so its running peer was stopped and ran again.

**Cause.** A [deferred lease](deferred-leases.md) assumes that the loss of a task that never started costs nothing. In a gang it ends all others.

**Fix.** A gang's tasks get ordinary leases, like those with `at_most_once`.

**Cost.** A gang that is placed on a site that was lost with the leader waits for a lease.

**Test.** `DeferredLeaseTest.gangStopsNoRunningTaskForAWorkerThatPauses`.

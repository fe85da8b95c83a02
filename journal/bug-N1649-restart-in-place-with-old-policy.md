# N1649: a restart in place followed the policy of the task's launch

**Found by** an independent tester (a model), on real processes.

**How it showed.** After a change to `restart.attempts: 1`, a task of a cut-off worker still restarted without a limit.

**Cause.** The policy travelled only in the launch, and a change of it replaces no task.

**Fix.** A grant lists the current policy for each task whose job may have had another one since the task's version. The agent passes it on with the lease's extension. Older agents and supervisors ignore both fields.

An assignment would have been the natural carrier, but its version changes only with the worker's slots, so the change of a job would have had to write every worker.
Sending it once for each connection needs state, and misses a task that has not started yet.

**Test.** `PromiseTest.restartInPlaceFollowsAChangedPolicy` failed without the fix, in both directions. The tester's script passes.

**Cost.** One lookup of the job for each task in each grant, and a few bytes for each affected task. Not measured under load.

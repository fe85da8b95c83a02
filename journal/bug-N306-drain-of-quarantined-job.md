# N306: a drain never stopped the tasks of a quarantined job

**Found by** an independent tester of the core (a model).

**Symptom.** Seven seconds after a drain's deadline the task still ran, and the drain waited for ever.

**Cause.** Only the reconciler enforced the deadline, and it skips a quarantined job.

**Fix.** The pass that completes such a job's earlier stops also stops its tasks at a drain's deadline.

**Test.** `CostlyInputTest.drainStopsTheTaskOfAQuarantinedJobAtItsDeadline` failed without the fix. The tester's script passes on real processes.

**Cost.** The task has no replacement until the job is submitted again.

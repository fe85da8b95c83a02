# N620: a blocked job that could not use the capacity got a system version reverted

**Found by** an independent tester of the fixes (a model), as a regression of the fix of N587.

**Symptom.** A job with a static port or `distinct_hosts` had more slots than there were workers. Beside it, a service did not become a system job, and the healthy version was reverted.

**Cause.** The old tasks stay while a blocked job would take their capacity. That test compared only resources and constraints.

**Fix.** It also asks whether the blocked job accepts the worker, as an offer of capacity does.

**Test.** `BlockingTasksTest.systemVersionStartsBesideABlockedJobThatCannotUseTheWorker` failed without the fix. Both variants of the tester's script pass on real processes.

**Cost.** None measured: one more scan of the worker's slots during such a rollout.

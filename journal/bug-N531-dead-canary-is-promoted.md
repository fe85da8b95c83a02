# N531: a canary that had died with its worker could be promoted

**Found by** an independent tester of the scheduler (a model), on real processes, as a gap in the fix of [N126](bug-N126-promotion-of-failed-canary.md).

**Symptom.** A canary's worker crashed and returned. The dead task was listed as healthy again, and `job promote` succeeded, while discovery omitted the task.

**Cause.** The check of the canaries and the views of tasks and jobs read the task's last report, without comparing its incarnation with the worker's.

**Fix.** They count a task as healthy only on its worker's current incarnation, as discovery and the availability budget do.

**Test.** `CanaryTest.canaryOfAnEarlierIncarnationOfItsWorkerIsNotPromoted` and `TaskEntryTest.taskIsHealthyOnlyOnItsWorkersCurrentIncarnation` failed without the fix.

**Not changed.** The task and its job stay `running` until the lease ends, because a server cannot tell a crash from a second machine with the worker's name.
So `job run` of an unchanged job still exits with 0 then. The metrics' count of healthy tasks still includes the task.

**Cost.** A job's summary looks up the worker of each healthy task, which was not measured.

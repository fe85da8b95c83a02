# N494: preempting jobs start one after another (open)

**Found by** an independent tester of the recent fixes (a model), with real servers and 12 simulated workers. One worker had all tasks of the lowest priority, and each needed 8 s to exit. Ten jobs of priority 90 arrived within 3 s, and started after 9, 17, 25 ... 82 s. A build from before the fix of [N400](bug-N400-held-worker-hides-lowest-victims.md) started all within 12 s.

**Cause.** Since that fix, a task waits for a held worker that has the victims of lowest priority (`VictimSearch.addHeldWorkers`). A worker has one hold, which names one job, so each job stops its victims only after the previous job's have exited.

**Failed attempt.** The planner proposed victims on the held worker, and `Preemptions` stopped them without replacing the hold, after subtracting the holder's demand. With that change `VictimChoiceTest` did not finish within 9 minutes; it takes 5 s without. The change was discarded. Probable cause, from the code: no hold records the later job's victims, so its searches count the same preemption again and again. Further jobs would also count that capacity as their own.

**Not tried.** A timeout on the wait, or a revert, would stop tasks of a higher priority although lower ones suffice, which is N400. That is worse than a delay. A complete fix needs several holds for each worker, which changes the worker record and the code that checks holds.

**Test.** `VictimChoiceTest.concurrentJobsPreemptOnOneWorkerWithoutWaitingForEachOther` is expected to fail: 7 of its 10 jobs have no task after 30 s. It also asserts that no task of a higher priority stops.

**Cost.** None: the product is unchanged.

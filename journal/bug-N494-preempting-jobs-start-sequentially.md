# N494: preempting jobs started one after another

**Found by** an independent tester of the recent fixes (a model), with real servers and 12 simulated workers. One worker had all tasks of the lowest priority, and each needed 8 s to exit. Ten jobs of priority 90 arrived within 3 s, and started after 9, 17, 25 ... 82 s. A build from before the fix of [N400](bug-N400-held-worker-hides-lowest-victims.md) started all within 12 s.

**Cause.** Since that fix, a task waited for a held worker that has the victims of lowest priority. A worker had one hold, which names one job, so each job stopped its victims only after the previous job's had exited.

**Fix.** A worker's record has a queue of up to 32 holds, from feature level 3. A later job subtracts the demand that the earlier holds await, stops its own victims, and appends its hold. When a hold ends, the next becomes active. A job may likewise extend its own hold, or it would wait whenever a plan had covered only some of its tasks.

**Failed attempt.** The first attempt stopped the later job's victims without recording a hold for it. `VictimChoiceTest` then did not finish within 9 minutes, probably because each search counted the same preemption again.

**Not chosen.** A timeout on the wait, or a revert, would stop tasks of a higher priority although lower ones suffice, which is N400.

**Tests.** `VictimChoiceTest.concurrentJobsPreemptOnOneWorkerWithoutWaitingForEachOther` and seven cases of `HoldQueueTest` failed with a queue limit of one. On real servers the ten jobs now start after 9 to 11 s.

**Cost.** A new field in the worker's record, which is rewritten for each hold. A job that goes before the queued ones makes them search again. System jobs and jobs with static ports or volumes still wait for the earlier holds, as all jobs do until the last server of 0.2.0 is upgraded. Not measured at scale.

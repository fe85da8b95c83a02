# N132: a new system job that failed on 3 of 4 workers succeeded

**Found by** an independent tester of the scheduler (a model), on real processes. `job run` exited with 0, and the version became the
stable one.

**Cause.** A system job's rollout ignores the slots that were unavailable before it began, which in a new job are all.

**Fix.** Failures on workers for which the job has no stable version count against the limit of a tenth of the workers. That also
covers an update that adds datacenters. Slots that only lack capacity are still ignored.

**Test.** Two cases of `SystemRolloutTest.rolloutPassesFewWorkersOnWhichTheJobIsNewAndFails` failed without the fix.

**Cost.** None.

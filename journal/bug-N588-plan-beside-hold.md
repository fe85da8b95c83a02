# N588: beside another job's preemption, a plan was blocked and counted that job's victims

**Found by** an independent tester of the recent fixes (a model). One job awaited 2 victims. The plan of a second showed 4 preemptions and a blocked slot; its submission preempted 2 and started.

**Cause.** The preview planned no other job, so the first job's hold never ended. It ended stopping tasks only in the jobs that it had changed, and counted all their victims.

**Fix.** It plans the tasks for which other jobs already await victims, ends the stopping tasks on the workers that the job holds, and counts only new victims.

**Test.** `JobPreviewTest.previewBesideAHoldCountsOnlyTheAdditionalVictims` failed without the fix.

**Cost.** A plan also searches for each job that awaits victims. Not measured. It does not count what such a job preempts after it has lost its capacity to the planned one.

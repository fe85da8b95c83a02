# N585: after one bad job, the tasks of a batch job with `attempts: 1` shared one worker

**Found by** an independent tester of the recent fixes (a model). A bad job failed on two of three idle workers. All tasks of the next three jobs then ran on the third.

**Cause.** The partial fix of L25 made such jobs avoid the workers whose latest task had failed. Avoidance overrides the rule that a job's tasks go to different workers.

**Fix.** Only a job with `count: 1` avoids them.

**Test.** One case of `FaultyWorkerTest.onlyAttemptsUseASuspectWorkerForItsCapacityOrTheirDistribution` failed without the fix.

**Cost.** Larger jobs get a broken worker as often as before that fix.

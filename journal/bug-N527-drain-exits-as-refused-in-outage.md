# N527: an outage ended `worker drain` and `task stop` with status 1

**Found by** an independent tester of the scheduler (a model). With two of three servers paused for 20 s, both commands exited as if refused, although their changes took effect.

**Cause.** The fix of N210 covered only the commands that follow a job.

**Fix.** All three waits share `ProgressReader`, which reports an outage once and keeps polling.

**Test.** `MockApiTest.stopOfTasksIsFollowedThroughAnOutage` failed without the fix.

**Cost.** Both commands wait for as long as the cluster is down.

# N452: after the loss of the spare worker, a rollout with `max_surge` and its revert both fail

**Found by** an independent tester of the fixes (a model), on real processes. A service had `count: 3`, `distinct_hosts` and `max_surge: 1` on four
workers, and one crashed during a rollout. The job ended with a failed revert, and tasks of both versions. **Open.**

**Cause.** Three tasks fill the three remaining workers, so no extra task can start beside them.

**Why no fix was made.** Every further replacement, for the rollout or its revert, must stop a healthy task first. That leaves two healthy
tasks, and `max_surge` promises `count`. Freeing the extra slot earlier changes nothing, because the empty slot then takes its worker.
A failed rollout replaces no more tasks, so the job must be submitted again, with another worker or `max_surge: 0`.

**Attempt.** A blocked automatic revert was allowed to stop one healthy task beyond the budget, while no task was starting. In the controller's fixture the job then
ended on the stable version. The simulator's check of the availability budget failed in 13 of 400 seeds, which all pass without that change, so it was discarded.

**Test.** `LostWorkerSurgeTest.rolloutEndsWithOneVersionAfterTheSpareWorkerIsLost` is expected to fail, and
`submissionAfterAWorkerIsAddedEndsTheFailedRevert` shows the way around.

**Cost.** None, because nothing was fixed.

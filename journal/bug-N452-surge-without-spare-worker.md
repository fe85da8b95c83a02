# N452: after the loss of the spare worker, a rollout with `max_surge` and its revert both fail

**Found by** an independent tester of the fixes (a model), on real processes. A service had `count: 3`, `distinct_hosts` and `max_surge: 1` on four
workers, and one crashed during a rollout. The job ended with a failed revert, and tasks of both versions. **Open.**

**Cause.** Three tasks fill the three remaining workers, so no extra task can start beside them.

**Why no fix was made.** Every further replacement, for the rollout or its revert, must stop a healthy task first. That leaves two healthy
tasks, and `max_surge` promises `count`. Freeing the extra slot earlier changes nothing, because the empty slot then takes its worker.
The job needs another worker, or `max_surge: 0`.

**Test.** `LostWorkerSurgeTest.rolloutEndsWithOneVersionAfterTheSpareWorkerIsLost` is expected to fail.

**Cost.** None, because nothing was fixed.

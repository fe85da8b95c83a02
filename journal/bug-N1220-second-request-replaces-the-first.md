# N1220: a planner dropped one of a job's two searches

**Found by** the simulator's seed 101271 at 69bec94a. After a recovery, jobs are planned one at a time, and one had not had its turn after 0.6 s.

**Cause.** The recovery only made it visible. A planner keeps one evaluation for each job and kind, because a newer one supersedes the older. Since [explicit rollouts](explicit-rollouts.md), a job with canaries
requests workers for the stable and the new revision separately. If both evaluations waited at one planner, the second replaced the first, which the leader sent again after its timeouts of 30 and 250 ms.
Two such jobs preceded the late one. The controller's tests use planners without a queue, so none saw it.

**Fix.** A job's two requests have different values of `Evaluation.request_index`, which is part of the planner's key.

**Not chosen.** The revision as the key would no longer bound the queue, because each update would add an evaluation. The position among the job's requests changes while a search is queued.

**Test.** `PlanningTest.onePlannerAnswersBothRequestsOfAJob` took 280 ms to start the tasks without the fix, and allows 25.

**Cost.** A planner of 0.3.0 ignores the field, so the delay can occur during an upgrade.

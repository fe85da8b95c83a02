# N215: a rollout that enlarges its tasks preempted more than it needed

**Found by** a test of the fix of N127, and by an independent tester of the scheduler's fixes (a model), in 2 of 42 random submissions.
On a full worker, 30 tasks grew from 100m to 110m, one at a time. Three preemptions suffice, and the rollout made 5. On three workers it made 25 for 9.

**Causes.**

1. When an old task ended, its capacity was offered at once to the blocked job of earlier victims. The successor's search came later, and preempted that task again.
2. Among workers with equal victims, the search chose at random. If it chose another worker than the vacated one, the victim's job started on that.

**Fix.** If a job of lower priority is about to get such a vacated worker, the controller holds the worker until the rollout's search has ended (`VacatedWorkers`).
That search prefers, among equal victims, the worker that lacks the least.

**Failed attempt.** Preferring the workers named by the waiting slots' last tasks missed cases, because one slot can start in the capacity that two others have vacated.

**Not chosen.** A hold for the whole rollout would idle capacity for hours.

**Tests.** `JobPreviewTest.rolloutThatEnlargesTasksPreemptsAsManyAsItsPreview` failed without the fix, and with only its first half on three workers.

**What remains.** Each step preempts the fewest tasks, but several slots at a time can move between workers, which changes how they pack. The preview replaces
all slots at once, so its count can differ: 9 for 10 in `parallelRolloutOnSeveralWorkersPreemptsAsManyAsItsPreview`, which is expected to fail, and 156 for 150 on 50 workers.

**Cost.** Two writes of the worker's record for each contended step, and the other job waits for one search. A new leader treats such a hold as a reservation, which lasts
until the slot is placed or at least 10 s. `Evaluation` has a new field, which planners of 0.2.0 ignore.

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

**A later fix.** On 50 workers the preview, and a rollout of all slots at once, preempted 156 tasks where 150 suffice. A search preferred two victims on another worker
to one where the job already awaited others. A job can now extend its hold, so the number of victims decides first. The case `50, 100, 0, 110` of that test showed 150 for a preview of 156 before.
It replaces 100 slots at a time, because with 10 or fewer it takes too long for CI; with 10 it passed too.

**What remains.** Each step preempts the fewest tasks, but slots can move between workers, which changes how they pack. A preview that replaced all slots at once showed
9 for 10 and 19 for 18, and 150 for 173 on 50 workers with 30 slots at a time. Since [N1481](bug-N1481-plan-passes-a-stalled-rollout.md) it follows the steps. It was then exact in 39 of 48 rollouts, including all with `max_parallel` 1 or 2,
and at worst showed 32 for 41. `JobPreviewTest.parallelRolloutOnSeveralWorkersPreemptsAsManyAsItsPreview`, with 10 for 11, is expected to fail.

**No preview can be exact.** The count depends on the order in which tasks exit and start. From one state, six random orders made the first of those rollouts preempt 9, 10 or 12 tasks, and the second 18 or 19.

**Cost.** Two writes of the worker's record for each contended step, and the other job waits for one search. A new leader treats such a hold as a reservation, which lasts
until the slot is placed or at least 10 s. `Evaluation` has a new field, which planners of 0.2.0 ignore.

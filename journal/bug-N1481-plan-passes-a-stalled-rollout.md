# N1481: `job plan` showed replacements that a stalled rollout never makes

**Found by** an independent tester (a model), in an update from 2 to 3 licence seats for each task. The README listed it with N718.

**Symptom.** Three tasks held all six seats. The plan showed two replacements and one stop. The rollout stopped one task, whose successor lacked a seat, and replaced none.

**Cause.** Seats were not the cause: the same happened with CPU. The plan replaced all slots at once, so successors used capacity that `max_parallel` keeps occupied.
[N526](bug-N526-plan-omits-stalled-rollout.md) had corrected that only for the first step.

**Fix.** If replacing all at once creates, blocks or preempts anything, the plan runs the rollout again step by step, and reports each new task as healthy (`RolloutSimulation`). That replaces the fix of N526.
A round now visits only the changed slots. The first result stands if the second needs more than 2,000 rounds, or if a slot that is unavailable for another reason holds it up.

**Results.** In 228 combinations of count, capacity, `max_parallel` and `max_surge`, the replaced or unchanged slots differed from the rollout's in 32 before, and in none after.
In 48 rollouts that enlarge tasks on full workers, the number of victims was exact in 20 before and in 39 after, and the sum of the errors fell from 70 to 25 ([N215](bug-N215-enlarging-rollout-preempts-again.md)).

**Test.** Five cases of `JobPreviewTest.previewEndsWhereItsRolloutStalls` failed without the fix.

**Cost.** Two runs each on a saturated machine, for tasks that grow on full workers, with `max_parallel` 0 and 1: 600 slots took 0.05 to 0.11 and 0.42 to 0.44 s, and 60,000 slots 5.8 to 7.0 and 10.9 to 11.1 s. Other plans run once, as before.

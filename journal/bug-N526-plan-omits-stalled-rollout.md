# N526: a plan showed nothing blocked for a rollout that could not begin

**Found by** an independent tester of the scheduler (a model). On full workers, two tasks of 8 cores became four of 4. The plan said "2 to place, 2 to replace", and the rollout started no task.

**Cause.** The new slots fit only after a replacement, but they use up `max_parallel`, which forbids it ([N295](bug-N295-oversized-task-blocks-revert.md)). The preview replaced all slots at once.

**Fix.** If a service without `max_surge` has at least `max_parallel` slots to fill, the preview also runs the first step with that limit. If it replaces nothing and that many slots stay blocked, the plan shows this result. The rollout itself still stalls.

**Test.** Two cases of `JobPreviewTest.newSlotsThatUseUpMaxParallelStayBlocked` failed without the fix.

**Cost.** Such a plan runs the scheduler twice. Not measured.

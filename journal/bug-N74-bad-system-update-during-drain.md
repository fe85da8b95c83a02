# N74: a bad version ended a system task on a draining worker

**Found by** an independent tester of the scheduler's fixes (a model). The new task failed once, and nothing started again.

**Cause.** The fix of S25 tried an unproven version there if all workers were draining, or with `max_parallel: 0`.

**Fix.** It never does now. While all of the job's workers drain, the rollout waits without a deadline.

**Test.** Both cases of `SystemRolloutTest.badVersionEndsNoTaskOnADrainingWorker` failed without the fix.

**Cost.** `job plan` can count a task on a draining worker as unchanged.

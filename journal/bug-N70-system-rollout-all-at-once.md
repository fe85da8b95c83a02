# N70: a bad system version with max_parallel 0 never failed

**Found by** an independent tester of the scheduler's fixes (a model). After 94 failures on 3 slots the rollout still ran, with no
healthy task.

**Cause.** The fix of L25 restored a slot, which was updated again at once and forgot its failures.

**Fix.** The fix of [N24](bug-N24-restore-loop.md) ends that loop. A restored slot now also waits with `max_parallel: 0`.

**Test.** `SystemRolloutTest.badVersionThatReplacesAllTasksAtOnceIsReverted`. It was written after the fix of N24, and was not
seen to fail.

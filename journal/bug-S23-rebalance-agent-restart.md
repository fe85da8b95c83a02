# S23: an agent's restart ended a rebalance

**Found by** an independent tester of the scheduler (a model). The rebalance ended with 7 tasks on one worker and 1 on the other.

**Cause.** A task on a worker that was not ready did not count as waiting to move. A restart of the destination's agent sent the
tasks back instead.

**Fix.** The rebalance waits for unreachable tasks. The planner also returns the destinations, and a task stops only while one has
room. If a moved task misses its destination, the rebalance searches again, at most three times.

**Test.** Both cases of `RolloutProgressTest.rebalanceOutlastsTheRestartOfAnAgent` failed without the fix. The tester's
reproduction on real processes now holds.

**Cost.** A rebalance ends when its last task is placed, not when it is stopped. A search during a destination's disconnection
still does not see that worker.

# N79: with max_surge 2, a rebalance ended unbalanced

**Found by** an independent tester of the scheduler's fixes (a model). Three tasks ended as 2, 1 and 0 on three workers.

**Cause.** There were three. Extra slots took a destination's room, if two started in one write or one started during a move. A job
that waited for its second extra slot was offered the worker that a moved task had just left, and the task returned there. And a
repeated search took the room of a stopping extra slot as lost.

**Fix.** Extra slots leave room for every move under way. A moved slot of a blocked job tries the destinations first. A search waits
until former extra slots have exited.

At first that wait could queue the job again at once, so the leader repeated its pass until the slot had exited. Seed 5929 of
`RandomRolloutTest` never settled, and is now always run.

**Test.** `RolloutProgressTest.rebalanceWithTwoExtraSlotsEndsBalanced` failed without the fix, as did 17 of the 200 seeds of the new
`RandomRebalanceTest`. With the fix, 3,000 seeds pass.

**Cost.** In a full cluster a rebalance may use fewer extra slots than `max_surge`.

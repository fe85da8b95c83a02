# N801: a rebalance repeats its pass without end

**Found by** the simulator, in one of 1,500 seeds: simulated time stopped while the leader reconciled one job. The code was the same in 0.3.0.
A real leader would have spent all its spare time on that job, and the rebalance would never have ended.

**Cause.** The slot table is cleared when its inputs change, and the inputs named the rebalance but not its moves. When a replaced task had taken the last destination, the
rebalance searched again. A search normally passes through "unknown", which cleared the table. But if all tasks are already apart, the leader answers at once, with no moves. The slot then
kept its flag `UNBALANCED`, had no destination, and asked for another search.

**Fix.** The moves are an input of the table. A limit on the searches would have ended the loop and kept the stale flag.

**Wrong guesses.** The last lines of the trace were about a blocked job, which was not involved; three stack samples showed the rebalance. The first test made the wrong one of two tasks unhealthy, and passed without the fix.

**Test.** `RebalanceTest.rebalanceEndsIfAnotherTaskHasTakenItsLastDestination` timed out before.

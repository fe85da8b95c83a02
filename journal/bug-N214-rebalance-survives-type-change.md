# N214: a rebalance survived a change of type

**Found by** an independent tester of the scheduler (a model), as a lead from the code. A service with a pending rebalance became a batch
job, which then still had that rebalance.

**Cause.** A new version kept `rebalance_sequence`, whatever its type.

**Fix.** A version that is no service clears it.

**Test.** `RerunTest.changeOfTypeEndsARebalance` failed without the fix.

**Cost.** None.

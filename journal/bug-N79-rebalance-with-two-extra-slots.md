# N79: with max_surge 2, a rebalance ends unbalanced

**Found by** an independent tester of the scheduler's fixes (a model). Three tasks ended as 2, 1 and 0 on three workers.

**Cause.** Not confirmed. The two extra slots probably take both destinations, until the limit of three searches ends the
rebalance.

**Fix.** None yet. `max_surge` 0 or 1 balances the job.

**Test.** `RolloutProgressTest.rebalanceWithTwoExtraSlotsEndsBalanced` is expected to fail.

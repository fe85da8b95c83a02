# N491: a rebalance left a regular slot empty for ever

**Found by** an independent tester (a model) of the relay of [S24](bug-S24-rebalance-with-surge.md), before the release. A service with `max_surge: 2` was rebalanced while another job waited for capacity.
Slot 0 stopped, the other job took its worker, and the service stayed `blocked` on slots 1 and 2 for the five progress deadlines observed.

**Cause.** Nothing held the vacated worker for the second extra slot, and the relay had no deadline.

**Fix.** The relay is reverted.

**Test.** `RolloutProgressTest.rebalanceBesideAWaitingJobLeavesNoRegularSlotEmpty` failed with the relay.

**Cost.** S24 is open again for `max_surge` of 2 or more: such a rebalance is `blocked`.

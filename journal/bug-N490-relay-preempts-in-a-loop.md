# N490: a rebalance preempted tasks in a loop

**Found by** an independent tester (a model) of the relay of [S24](bug-S24-rebalance-with-surge.md), before the release. A service with `max_surge: 2` was rebalanced while only the destination had room.
Two tasks of lower priority on that worker were preempted 9 times, although the move needed no victim.

**Cause.** The moving slot requested a worker, and the planner preempted for it on the destination. The slot declined the offer while the relay was active, so the victims restarted.

**Fix.** The relay is reverted.

**Test.** `RolloutProgressTest.rebalanceWithRoomOnlyOnItsDestinationPreemptsNothing` failed with the relay.

**Cost.** S24 is open again for `max_surge` of 2 or more: such a rebalance is `blocked`.

# S24: with max_surge, a rebalance moved nothing and succeeded

**Found by** an independent tester of the scheduler (a model). Two tasks with `distinct_hosts` were in one datacenter, and the
only other worker in a second. One task restarted where it was, and the command exited with 0.

**Cause.** The extra slot took the destination.

**Fix.** An extra slot may not take the last room of the destinations. If it holds that room later, it is stopped and placed
again.

**No move is possible in the reported cluster.** It has room for three tasks, and `max_surge` promises two healthy ones
throughout. A regular slot may stop only while the extra slot runs on the third worker, and can start there only once that has
stopped. So the job is now `blocked`, restarts nothing, and says to add capacity or change `max_surge`.

A search of all schedules of starts and stops in that cluster confirms it. None moves the task with two healthy tasks and one extra
slot. A move needs either a moment with one healthy task, or a second extra slot, and `max_surge: 1` forbids both.
Stopping the task first is no way out: `max_unavailable` is 1 by default, so that would drop the promise of `max_surge` for every job.

**With `max_surge: 2`** the controller relays the extra slots (`RebalanceRelay`): the first covers for the task on the destination, and the second on the vacated
worker, until the slot has started on the destination. In the first attempt, the relay began only at the job's next change, and a new leader
found no move while an extra task held the destination. The job now polls, and searches again once the extra tasks have ended.

**Cost.** A relay starts two extra tasks for one move. The job is `blocked` while the second starts, so the command exits with 4 if that takes 10 s.

**Test.** `RolloutProgressTest.extraSlotLeavesTheOnlyDestinationToTheMovedSlot` and
`rebalanceWithoutRoomForItsExtraSlotWaitsAndRestartsNothing` failed without the fix, as did `rebalanceWithRoomForOneTaskRelaysTwoExtraSlots`.
`relayOutlastsALeaderChange` failed with the first attempt. The tester's reproduction expects a move, so
it still fails, now with exit status 4 and that reason.

# S24: with max_surge, a rebalance moved nothing and succeeded

**Found by** an independent tester of the scheduler (a model). Two tasks with `distinct_hosts` were in one datacenter, and the
only other worker in a second. One task restarted where it was, and the command exited with 0.

**Cause.** The extra slot took the destination.

**Fix.** An extra slot may not take the last room of the destinations. If it holds that room later, it is stopped and placed
again.

**No move is possible in the reported cluster.** It has room for three tasks, and `max_surge` promises two healthy ones
throughout. A regular slot may stop only while the extra slot runs on the third worker, and can start there only once that has
stopped. So the job is now `blocked`, restarts nothing, and says to add capacity or set `max_surge: 0`.

A search of all schedules of starts and stops in that cluster confirms it. None moves the task with two healthy tasks and one extra
slot. A move needs either a moment with one healthy task, or a second extra slot, and `max_surge: 1` forbids both. With
`max_surge: 2` such a relay would be allowed, but the scheduler does not plan it;
`RolloutProgressTest.rebalanceWithRoomForOneTaskRelaysTwoExtraSlots` is expected to fail.

**Test.** `RolloutProgressTest.extraSlotLeavesTheOnlyDestinationToTheMovedSlot` and
`rebalanceWithoutRoomForItsExtraSlotWaitsAndRestartsNothing` failed without the fix. The tester's reproduction expects a move, so
it still fails, now with exit status 4 and that reason.

**Failed attempt.** f1509fd9 and b1421edc implemented that relay for `max_surge: 2`: one extra slot covered for the task on the destination, and a second on the vacated worker,
until the slot had started on the destination. It moved the task on real processes, but preempted other jobs in a loop ([N490](bug-N490-relay-preempts-in-a-loop.md)), and could leave a
regular slot empty for ever ([N491](bug-N491-relay-loses-vacated-worker.md)). Both are worse than a blocked rebalance, so it was reverted before the release.
Another attempt must hold the vacated worker, request no worker for the waiting slot, and have a deadline.

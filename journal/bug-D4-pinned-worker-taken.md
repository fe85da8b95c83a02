# D4, S5: an empty slot took a pinned slot's worker

**Found by** independent testers of the scheduler and of data (models). With `distinct_hosts`, a waiting slot started on a worker
during the restart delay of the slot whose volume was there. That slot never ran again.

**Cause.** Placement counted only live tasks.

**Fix.** `SlotReservations` admits a slot only if the worker keeps room for each empty slot of the job that is pinned to it, by
`distinct_hosts`, static ports and resources. An offered worker goes to its pinned slot first. A new slot also avoids the workers
of the next 128 slots that were scaled away, unless it fits nowhere else.

**Failed attempt.** At first a slot could count as its own rival. `RandomRolloutTest` then hung: the placer searched again after
every declined offer, because the job had no blocked reason. It now records one when conflicts persist.

**Test.** `PinnedSlotTest.newSlotLeavesTheWorkerOfARestartingSlotAlone`, `returningWorkerGoesToItsPinnedSlotBeforeALowerSlot` and
`newSlotAvoidsTheWorkersOfSlotsThatWereScaledAway` failed without the fix. The tester's reproduction on real processes now holds.

**Cost.** Each placement of such a job visits its volumes on that worker while a slot is empty.

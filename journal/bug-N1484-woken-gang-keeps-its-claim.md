# N1484: a gang that no longer fitted kept later jobs waiting

**Found by** the simulator's seed 40040812 at ccec5f2d: a blocked job fitted on two workers for seven entries, or 6 ms.

**Cause.** A gang that has room is woken, and claims that room until its search has ended. An earlier job then took a part of it. The claim could no longer be met, so it refused every later task until the plan arrived.
With a planner that does not answer, that takes as long as the evaluation's timeouts.

**Fix.** The claim ends as soon as the count of the gang's room falls below its size. More room wakes it again.

**Test.** `GangPlacementTest.wokenGangThatLosesItsRoomKeepsNoLaterJobWaiting` failed without the fix, and the seed passes with it.

**Cost.** None measured. Each lowered count of a woken gang's room now visits its group once more.

# N139: a plan counted completed slots as blocked

**Found by** an independent tester of the scheduler (a model). Raising a completed batch job's count from 4 to 5 on a full cluster gave 5
blocked tasks.

**Cause.** The preview subtracted only the live tasks from `count`.

**Fix.** It also subtracts the completed and the given-up slots of the current run. A template has no blocked slots.

**Test.** `JobPreviewTest.completedSlotsAreNotBlocked` failed without the fix.

**Cost.** None.

# N73: an update that did not fit ended a pinned task on a draining worker

**Found by** an independent tester of the scheduler's fixes (a model). The service stayed down, also after the revert.

**Cause.** Since the fix of S25 such a task was updated, and stopped if its successor did not fit. A draining worker refills no
stopped slot.

**Fix.** Such a task is only replaced in place, and otherwise keeps running.

**Test.** `PinnedSlotTest.versionThatDoesNotFitLeavesTheTaskOfADrainingWorker` failed without the fix.

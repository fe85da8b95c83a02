# N500: a former service's tasks restart in a loop beside a system canary

**Found by** an independent tester of the fixes (a model). **Open; no fix was attempted.** It is a regression of the fix of N254, which that of N492 did not close.

**Symptom.** A service with a static port, whose slot 0 ran on the second worker, became a system job with `canary: 1`. Its two tasks restarted in turn, about 260 times in 20 s. The canary never started, and the version was reverted.

**Cause** (by reading). The task that blocks the canary is stopped as `UPDATED`, which makes its own slot a candidate. The selection passes to that slot, whose worker is another, and the old version returns to the first.

**Test.** `CanaryCapacityTest.systemCanaryStartsAlthoughEachOldSlotIsOnAnotherSlotsWorker` is expected to fail.

**Cost.** None, because nothing was fixed.

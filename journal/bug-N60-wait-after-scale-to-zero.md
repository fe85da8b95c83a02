# N60: `job run --wait` hung after its batch job was scaled to 0

**Found by** an independent tester of the clients (a model).

**Cause.** The fix of [C6](bug-C6-superseded-rollout.md) follows a scaling, and a batch job without slots never completes.

**Fix.** The wait fails with that reason.

**Test.** `JobProgressTest.waitForABatchJobWithoutSlotsEnds`, which failed without the fix.

**Cost.** None.

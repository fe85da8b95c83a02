# C9: `rebalanceJob` was not ordered

**Found by** an independent tester of the clients (a model).

**Cause.** The request did not name the job that it changes. Nor did the deletion of a slot's volume.

**Fix.** Both do.

**Test.** `DispatcherTest.rebalanceAndVolumeDeletionAreOrderedWithTheirJobsChanges`. The tester's reproduction on real processes passes.

**Cost.** None.

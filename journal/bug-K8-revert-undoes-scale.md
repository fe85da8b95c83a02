# K8: job revert undid a scaling

**Found by** an independent check of version 0.2.0 (by a model). Two deploys without `count`, a scaling to 4 and a revert left 1
task.

**Cause.** A stored version did not say whether its definition had a count.

**Fix.** `JobVersion.count_origin` records it; see [job-versions.md](job-versions.md).

**Test.** `JobHistoryTest.revertToADefinitionWithoutACountKeepsTheCount`. It was not run without the fix again. The reproduction
on real processes holds.

**Cost.** Versions stored by 0.2.0 lack the record, and restore their count.

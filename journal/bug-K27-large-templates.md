# K27: a secret's change ended the supervisor

**Found by** an independent check of release 0.2.0 (a model). With 600 tasks that had a large template, every task of the worker was lost.

**Cause.** The supervisor held a copy of the file for each task, and another at each change.

**Fix.** Equal texts are one object, updates are coalesced, and the agent has a budget; see [byte bounds](byte-bounds.md).

**Test.** `WorkerBoundsTest.sixHundredTasksWithALargeFileSurviveItsChangesAndARestartOfTheAgent`. It passes; the fix is older than this
file, and I did not run the test without it.

**Cost.** A task whose update does not fit the budget is replaced.

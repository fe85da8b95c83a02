# N16: on a worker of 0.2.0, a short task's volume stayed `pending`

**Found by** an independent tester of the operator's tools (a model). After that worker was reinstalled, 5 and 8 of 40 slots silently started empty.

**Cause.** Such a worker reports no volumes, so only the report of a running task marked one as created. A short task may send none ([T2](bug-T2-short-task-start.md)).

**Fix.** The report of an end does it too, if any command of the task has run.

**Test.** `VolumeIdentityTest.volumeIsCreatedOnceACommandHasEnded`. Its cases `failed` and `out_of_memory` failed with only the fix of T2.

**Cost.** None.

# N352: the tasks of a service that became a system job escaped the quota

**Found by.** An independent tester of the API and the namespaces (a model), with a random check of quotas.

**Symptom.** A service of 20 tasks of 100m on two workers was submitted again as a system job with a canary. Its tasks kept running, but counted as 200m. Four such jobs held 8 cores under a quota of 3.

**Cause.** A system job is charged its request once for each worker, but that request was deducted from what its tasks hold once for each live slot.

**Fix.** A system job's excess is summed by slot, like that of other jobs. Only the slot whose index is its worker's id has an allowance, so each worker has at most one.

**Test.** `SystemJobUsageTest.tasksOfAFormerServiceCountWhileTheyRun`.

**Cost.** Near its quota, a service can become a system job only after its `count` is lowered, because its tasks count beside the new ones. Each write of a system job's slots updates the usage; that was not measured.

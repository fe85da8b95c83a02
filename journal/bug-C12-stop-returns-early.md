# C12: `job stop` returned while the task ran

**Found by** an independent tester of the clients (a model).

**Cause.** A purged job is not found, and the CLI took that for the end of its tasks.

**Fix.** The list of tasks includes those of a purged job while they stop, and the CLI waits for them.

**Test.** `MockApiTest.stopWaitsForTheTasksOfAPurgedJob`. The tester's reproduction on real processes passes.

**Cost.** `job stop --purge` now waits; `job delete` does not.

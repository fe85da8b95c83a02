# N441: `worker.faulty` named the tasks of other namespaces

**Found by** an independent tester of the clients (a model), by reading.

**Cause.** `worker status` removed the task ids from a fault's reason for a limited token, but the event had the whole reason.

**Fix.** Both use one function.

**Test.** `WorkerViewsTest.faultNamesTasksOnlyToATokenOfAllNamespaces` now covers the event, and failed without the fix.

**Cost.** A limited token does not see the ids of its own tasks in that event either.

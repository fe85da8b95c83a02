# K39: the web UI gave wrong answers

**Found by** an independent tester of the web UI (a model).

**Cause.** Separate mistakes: children were matched by a part of their name, the filter for crash loops used the job's one status, the worker map showed only a worker's status, and the dialogs chose their defaults without the failed version or a newer drain.

**Fix.** Each is corrected, and a worker's fault names tasks only to a token of all namespaces.

Only the servers' memory had a lost task once its slot had a successor. A worker's record now keeps the first 100 that it lost, until it is `ready` again.
The drain dialog read the worker and then wrote, so another admin's drain could come between. It now sends `If-Match` or `If-None-Match`, which the leader checks.

**Test.** Five cases in `WebUiTest`, such as `templateListsOnlyItsOwnChildrenAndStopsThem`, `WorkerViewsTest`,
`LeaseExpiryTest.downWorkerKeepsItsFirstLostTasksUntilItReturns`, `StateViewsApiTest.lostTaskIsListedAlthoughNoRetainedEntryHasIt` and `ConditionalWriteApiTest.drainChangesOnlyIfItIsTheExpectedOne`.

**Cost.** `WorkerSummary` has one more component. A lost task takes about 200 bytes of the state. While a server of 0.2.0 leads, the UI cannot end a drain; the CLI can.

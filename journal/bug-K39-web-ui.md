# K39: the web UI gave wrong answers

**Found by** an independent tester of the web UI (a model).

**Cause.** Separate mistakes: children were matched by a part of their name, the filter for crash loops used the job's one status, the worker map showed only a worker's status, and the dialogs chose their defaults without the failed version or a newer drain.

**Fix.** Each is corrected, and a worker's fault names tasks only to a token of all namespaces. **Still open:** a down worker's lost tasks vanish from its page after a server's restart.

**Test.** Five cases in `WebUiTest`, such as `templateListsOnlyItsOwnChildrenAndStopsThem`, and `WorkerViewsTest`.

**Cost.** `WorkerSummary` has one more component.

# N2018: a repeated `worker drain --meta` drained a worker that had joined since

**Found by** a tester (a model), on real processes. A repeated `worker uncordon` also ended a drain that had begun since. Both had the key of their first attempt.

**Cause.** As in [N1720](bug-N1720-repeated-selector.md), each attempt evaluated the selector. A worker that needed no change got no request, so its key was unused.

**Fix.** The commands record their selection as those for jobs do, and send the request to every selected worker.

**Cost.** One write for each worker that needs no change. `--meta` needs servers of this version.

**Test.** `RackMaintenanceTest.repeatWithAKeyChangesNoFurtherWorker` covers the second case, and failed without the fix. The reproduction of both on real processes passes.

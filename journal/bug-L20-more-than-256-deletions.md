# L20: a worker that missed more than 256 deletions kept the older volumes

**Found by** an independent reader of the documents (a model), which admitted the limit.

**Cause.** A worker's record lists at most 256 deleted volumes.

**Fix.** The excess joins the deferred deletions of [D15](bug-D15-deletion-on-removed-worker.md), which has the limits and the cost.

**Test.** `VolumeIdentityTest.workerThatMissedHundredsOfDeletionsDeletesEveryVolume`, which failed without the fix. It was not run on real processes.

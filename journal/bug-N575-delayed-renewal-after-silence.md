# N575: a delayed renewal could mark a silent worker ready

**Found by** an independent tester (a model), by reading the fix of [N324](bug-N324-worker-dies-with-its-gateway.md). It was shown only in a test of the controller:
on real processes, the tester's attempt with a paused gateway did not show it.

**Cause.** The leader marks a silent worker as `disconnected` in two places. Neither set `status_sequence`, so a renewal from before that change made the worker `ready` again, and it got new tasks.

**Fix.** Both use `WorkerCommands.changeStatus`, like every other change of the status.

**Test.** `LeaseExpiryTest.delayedRenewalDoesNotMarkASilentWorkerReady` failed without the fix, for both places.

**Cost.** A live worker whose renewal crosses that change, after 6 s of silence, needs one more round trip, as after a disconnection that its gateway reports. Not measured.

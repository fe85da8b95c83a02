# N324: a worker that died with its primary server got new tasks for 21 s

**Found by** an independent tester of the operator's tools (a model), on real processes. The tasks stayed `starting` for their whole lease, beside an idle worker.

**Cause.** Only a worker's primary gateway reported its disconnection. The leader marked a silent worker only when one of its tasks ended.

**Fix.** The leader marks a `ready` worker as `disconnected` once a majority attests that the shortest lease, 6.1 s with its margin, has passed without a renewal.
The time counts from the start of the leader's term at the earliest, because no worker can renew during an outage.

**Tests.** `LeaseExpiryTest.silentWorkerIsDisconnectedWithoutAGatewaysReport` failed without the fix. `silenceBeforeTheLeadersTermDisconnectsNoWorker` covers the outage.

**Cost.** Two writes of the record of each worker that takes over 6 s to reconnect after an outage. The leader marks at most 64 workers in each scan of 250 ms. Not measured at scale.

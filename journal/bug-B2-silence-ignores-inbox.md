# B2: workers whose renewals waited in the inbox were reported as silent

**Found by** a review of the design (a model), by reading.

**How it showed.** With 5,000 messages ahead of a worker's renewal, the shard reported that worker as disconnected.

**Cause.** The scan for silent workers ran in the tick, after at most 256 events of the inbox.

**Fix.** The scan is an event of the inbox, with the time of the tick, as the timeouts of probes already were. So it judges only after every message that had arrived by then. That covers closed primaries and overdue renewals too.

**Cost.** A silent worker is reported later by the inbox's delay, which [is bounded](bug-B1-unbounded-inbox.md).

**Test.** `GatewayTest.workerWhoseRenewalWaitsInTheInboxIsNotSilent` fails on 0.4.0. Its other case shows that a silent worker is still reported.

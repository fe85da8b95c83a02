# L22: a server that is out of service accepted a revoked token on four endpoints, for ever

**Found by.** A review of the project's documented limits (by a model).

**Symptom.** On real processes, a server that had missed a revocation and had no quorum answered `/v1/token` and `/v1/cluster` for that token.
`/v1/jobs` got 503.

**Cause.** Those endpoints, `/metrics` and `/v1/cluster/activity` check the token against the server's own state, and only the log changed that.

**An argument that was too broad.** We first held that no fix is possible: the server receives no messages, whether the others are down or have revoked the token,
and in the first case monitoring must continue. That covers only a server that is wholly cut off. One with a stalled disk, in recovery, or cut off from the leader alone
hears peers that know better. A removed server knows that it will never learn more.

**Fix.**

| Server | Bound |
|---|---|
| It hears a peer that has applied the revocation | 10 s. Peers send the hashes of their tokens to a server that stays out of service and behind (`RevocationRelay`) |
| It knows of its removal | It accepts no token |
| It hears no such peer | After 5 minutes it omits the totals, and the series of jobs and namespaces, for every token |

**Tests.** `RevokedTokenTest`, in the simulator, and `PartitionedTokenTest.serverThatHearsOnlyAFollowerRefusesARevokedToken` on real sockets.

**Cost.** A message of 66 bytes for each token, every 5 s, from each peer to a server that is behind. A long outage has no metrics of jobs, which would not change during it.

## The totals

A server that heard no such peer still showed a revoked token the cluster's totals, for ever. Refusing that token would refuse every token, and end the monitoring of an outage.
So `/v1/cluster` and the gauges of the state now use the condition that already hid the series of jobs (`hasRecentState`), in place of a second one (`hasCaughtUp`).
`/v1/cluster/activity` needed no change, because it holds only the last five minutes.

The server's own health stays visible to any token that it knows, by design. The test that expected a refusal, and was expected to fail, is replaced by
`PartitionedTokenTest.partitionedServerOmitsTheTotalsAfterFiveMinutes`, which failed without the fix.

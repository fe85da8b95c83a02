# L22: a cut-off server accepts a revoked token on four endpoints

**Found by.** A review of the project's documented limits (by a model).

**Symptom.** On real processes, a server that had missed a revocation and had no quorum answered `/v1/token` and `/v1/cluster` for that token.
`/v1/jobs` got 503.

**Why no fix is possible.** The server receives the same messages, none, whether the others are down or have revoked the token behind a partition. In
the first case it must answer `/metrics` and `/v1/cluster`, for as long as the outage lasts. Any time limit would end the monitoring of a long outage.

**What the token sees.** The health of that server, and figures of a state from before the revocation, which it was allowed to read.

**Test.** `PartitionedTokenTest.partitionedServerRefusesATokenThatTheMajorityRevoked` is expected to fail: all four endpoints answer 200.

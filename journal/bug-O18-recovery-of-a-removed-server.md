# O18: `--survivors` on a removed server started a second cluster

**Found by.** An independent tester of the operator's tools (a model), on version 0.2.0.

**How it showed.** The removed server became ready beside the reachable cluster, and acknowledged a job that got 404 there.

**Cause.** A survivor only listened for a leader's appends, which reach only members. A server that an earlier recovery had left
out had the same gap.

**Fix.** During those 3 s, the survivor also sends the epoch probe to the servers in its log and configuration, and to those that
their answers name. It exits if one of them leads another epoch. Servers of 0.2.0 answer that probe too.

**Test.** `RecoveryCommandsTest.recoveryOfARemovedServerStartsNoSecondCluster` and
`recoveryOfALostServerStartsNoClusterBesideTheRecoveredOne`.

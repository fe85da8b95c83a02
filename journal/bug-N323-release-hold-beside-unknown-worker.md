# N323: after a forced recovery, `release-hold` ran a slot twice although every worker was listed as ready

**Found by** an independent tester of the operator's tools (a model), on real processes.

**Causes.** A worker that had enrolled in the lost entries was refused without a trace, was in no list, and kept its tasks until their leases ended.
A known worker kept the status `ready` of the earlier epoch for 21 s without having connected.

**Fix.** During a hold, a server records the refusal of a worker that has no record as an incident (`UnknownWorkers`). The leader refuses
`release-hold` until that worker has joined or is declared off, or while a `ready` worker has not renewed in the new epoch. Such a worker becomes `disconnected`
after about 6 s; see [N324](bug-N324-worker-dies-with-its-gateway.md).

**What no server can know.** A worker that enrolled in the lost entries and reaches no survivor. The manual tells the operator to compare the list with the machines.

**Tests.** `EpochTest.holdIsNotReleasedUntilAnUnknownWorkerHasEnrolledAndRenewed` and `holdIsNotReleasedWhileAWorkerIsReadyOnlyInTheEarlierEpoch` failed without the fix.

**Cost.** `release-hold` can get 409 for the first seconds after a recovery. The first version of this fix had two gaps, [N411](bug-N411-stopped-agent-releases-hold.md) and [N412](bug-N412-known-name-with-unknown-key.md).

# U20: a malicious leader can evict workers

**Found by** a review of the assumptions (a model). **Open:** no check of attestations can fix it.

The brief says that no single node's reports can remove a healthy majority. A leader's own false attestation counts once, so that holds for a server that is wrong. A leader that invents its peers' attestations can record any task as lost:
`EntryApplierTest.lossWithForgedAttestationsIsRejected` is expected to fail.

## What was considered

| Design | Why it fails |
|---|---|
| Each voter rejects, in apply, an attestation that it never gave | Apply must give one result everywhere, also in a replay. A voter knows only its own attestations, and forgets them at a restart, so the states would diverge |
| Each voter refuses to append such an entry | A majority that attests and a majority that appends share a server, so this does stop the forged entry. But a restarted voter cannot tell, and the leader takes a route below |
| Sign attestations with the servers' certificates | Every server holds the CA's key, so the leader issues itself its peers' certificates |
| Sign them with keys that never leave a server | Apply could verify those, but the leader takes a route below |

None was built, because an experiment refuted their common premise, that an eviction needs attestations.

## Why no such check suffices

1. **A task ends without any attestation if its worker reports that.** `EntryApplierTest.taskEndsWithoutAnAttestationIfTheLeaderClaimsAReport` applies the same entry with the reason `FAILED` and no attestation. A follower has seen only the reports of its own gateway, so it cannot tell this entry from a true one, and must accept the true one.
2. **An administrator may stop every job, and remove any worker with `--force`.** Requests are authenticated by bearer tokens at the server that receives them, which can be the leader. Again the followers see the same bytes in both cases.
3. **No log is needed.** A worker obeys an assignment from any one gateway, and with the CA's key one server can act as all of them, or as any worker.

Closing these needs workers and clients that sign each message with keys that no server can issue, voters that verify every decision, and workers that obey only a majority. That is a Byzantine protocol: five servers would tolerate one such fault, and Raft would have to go.
So [the assumption](../docs/guarantees.md#assumptions) that servers are not malicious stays.

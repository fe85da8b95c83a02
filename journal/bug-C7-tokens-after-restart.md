# C7: after a restart without a quorum, `/metrics` refused recent tokens

**Found by.** An independent tester of the clients (a model).

**Symptom.** Prometheus's token got 503. The first admin token saw 0 jobs in each namespace.

**Cause.** Such a server has only its last snapshot, which can be days old on a quiet cluster.

**Fix.** The file `unrevoked-tokens` now holds the tokens' records, and is also written after a creation, at most once a second. A server uses it
until it has caught up, and has no series of jobs or namespaces until then.

**Tests.** `QuorumLossApiTest.serverThatRestartsWithoutAQuorumAcceptsATokenThatItsSnapshotLacks`.

**Cost.** One synced write after a creation. A token from the last second before a crash can still be missing.

# N14: preemptions in a busy namespace evicted a quiet one's events

**Found by.** An independent tester of the clients (a model), on the work for 0.3.0.

**Symptom.** The quiet namespace's cursor got 410 on every server.

**Cause.** Every entry that wrote a worker's record counted toward the cluster's history, which each read includes. A preemption writes a hold there.

**Fix.** Holds and volume reports have no events, and no longer count. A job's incident counts toward its namespace. A read of one job's events
ignores the cluster's history.

**Tests.** `ChangeLogTest.holdsVolumesAndIncidentsOfAFloodEvictNoEventsOfAQuietNamespace`.

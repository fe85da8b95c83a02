# N2080: a lossy leader stayed while its followers did not hear each other

**Found by** seed 22 of `LossyLeaderTest`, once other changes had shifted the simulator's histories. Version 0.4.0 misses the test's 3 s in 5 of 300 seeds, by up to 4 s.

**Cause.** A follower lost 30% of its packets for 5 s. TCP's backoff kept its links to both other live followers stalled for 5.5 s more, and a third follower was dead.
Two followers found the leader lossy, but the only majority that heard each other included the leader.

| Option | Result |
|---|---|
| Start the test's clock when a link has recovered | Committed in 88d2e6ba, and withdrawn: an independent review (by a model) found it weaker, for a bug that has a fix |
| Replace a connection that is stalled while its peer is heard | Not built. It changes the transport, and a disconnection counts as a sign of a dead leader |
| **The leader counts itself, and hands over** | Chosen |

**Fix.** A leader whose probes of all heard peers fail is their common factor. If it and the followers that find it slow are a majority, and the followers have not replaced it within 1 s, it transfers its leadership to one of them.
The longest of 500 seeds is now 2.1 s.

**Test.** `LossyLeaderTest`, with its bound unchanged and two more seeds. It was not run on real processes.

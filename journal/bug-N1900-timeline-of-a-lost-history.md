# N1900: after the history had gone back, writes timed out for a minute

**Found by** a model that upgraded a cluster which 0.3.0 had [rewound](bug-N1606-replay-drops-acknowledged-entries.md). The servers were ready, and answered every write with 504 for about 70 s.

**Cause.** A server stores when it applied which sequence. That timeline still had the lost sequences, so the new entries with the same numbers seemed old.
Commands counted as late, and by reading, a server could attest that a new renewal had expired.

**Fix.** Once a read barrier has passed, a server clears a timeline that is ahead of its state. Leases then count from that moment, which is later and so safe.

**Test.** `ApplyTimelineTest.samplesOfAHistoryThatHasGoneBackAttestNothing`. In the rerun, writes were acknowledged once two servers had been upgraded.

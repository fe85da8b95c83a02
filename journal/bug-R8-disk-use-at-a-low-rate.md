# R8: at a low write rate, disk use exceeded its bound

**Found by.** An independent tester of the servers' core (a model), on version 0.2.0.

**How it showed.** At 0.1 MiB/s a server used 40.6 MiB, where two snapshots, 80 s of log and 16 MiB make 26.4 MiB.

**Cause.** The log covered two intervals between snapshots, of at least 12 MiB each. It was shortened only at a snapshot, and
three segments of 8 MiB alone exceed the 16 MiB.

**Fix.** After 30 s, a growth of 1.5 MiB makes a snapshot due. The log is deleted up to an earlier snapshot as soon as that is 36
s old. New segments have 4 MiB.

**Test.** `SnapshotTransferTest.logStaysWithinTheDocumentedBound`.

**Cost.** More snapshots between 50 and 400 KiB/s, or more with a large state, and twice as many segment files. A follower more
than 36 s behind needs a snapshot sooner. The effect on latency was not measured.

# A failed read of the snapshot was never retried

**Found by.** An independent tester of the servers' core (a model), on version 0.2.0, by reading the code.

**How it showed.** In a test, a sole voter's snapshot was unreadable for 100 ms during its load. The server then waited for a
peer's snapshot for ever.

**Cause.** An error of the disk was handled like a snapshot that cannot be parsed.

**Fix.** It is a local failure like any other, after which the server verifies and loads its files again.

**Test.** `SnapshotTransferTest.snapshotIsLoadedAgainAfterAReadError`.

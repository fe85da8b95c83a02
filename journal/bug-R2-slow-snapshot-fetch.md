# R2: a snapshot fetch never finished at 10 Mbit/s

**Found by.** An independent tester of the servers' core (a model), on version 0.2.0.

**How it showed.** A server received 141 MiB in 120 s for a snapshot of 8.9 MiB, and abandoned 51 fetches.

**Cause.** It repeated its request every 250 ms, and each repeat queued further copies ahead of the next chunk. Copies did not
count as contact, so the fetch timed out after 2 s and began again.

**Fix.** The timeouts follow the measured time for a chunk, also across fetches. Repeats back off and ask for one chunk, and any
copy restarts the timers. The request carries the timeout, so that the source keeps its snapshot for as long.

**Test.** `SnapshotTransferTest.fetchOverASlowLinkReceivesFewBytesTwice`, which failed at 1 and 10 Mbit/s.

**Cost.** After a slow chunk, a dead source is noticed in up to 15 s instead of 2 s.

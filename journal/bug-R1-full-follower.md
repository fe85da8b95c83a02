# R1: a follower with a full disk stopped the leader's compaction

**Found by.** An independent tester of the servers' core (a model), on version 0.2.0.

**How it showed.** A follower had no room for a snapshot, and restarted its fetch four times a second. The leader took no
snapshot, filled its own disk, and the cluster accepted no write.

**Cause.** Every chunk of any fetch deferred the source's next snapshot by 2 s. The follower neither backed off nor named the
error. And a full server checked for free space before it deleted anything.

**Fix.** A due snapshot waits only for the fetches that were running when it became due, so that holds against followers of 0.2.0
too. The follower backs off up to 8 s, and has the error in its status. A server that cannot write a segment or a snapshot deletes
the log that its snapshot covers.

**Test.** The first three tests of `SnapshotTransferTest`.

**Cost.** A fetch that begins while a snapshot is deferred may be interrupted once. After a failed write, a lagging follower may
need a snapshot where the log would have sufficed.

# N1624: a server on a slow link fetched snapshots forever

**Found by** a model that tested storage on real processes.

**Symptom.** Over 8 Mbit/s, under writes of 4.8 Mbit/s, the leader deleted the entries that the follower was about to receive, 45 s after each fetch.

**Cause.** The leader kept the log for 36 s after a snapshot, whatever the follower of its last fetch still needed.

**Fix.** It keeps the entries while that follower answers, and they are smaller than the snapshot. That bound suffices whenever the link is faster than the writes, because less than a snapshot's
size is then written during a fetch. Keeping them for every slow follower was rejected: any laggard would raise the leader's disk use.

**Cost.** After a fetch, the leader's log can be larger by up to one snapshot.

**Test.** `SnapshotTransferTest.followerOnASlowLinkCatchesUpAfterOneFetch` received three snapshots before the fix. In the original case the follower now fetches once, and gains on the leader.

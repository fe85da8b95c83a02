# N104: a server that restarted often never deleted its log

**Found by.** An independent tester of consensus and storage (a model), before the release of 0.3.0.

**How it showed.** A follower that was killed every 15 s held all 162 MiB of log after 165 s, and its peers 60 MiB.

**Cause.** The log is deleted up to an earlier snapshot that is 36 s old, and only the process knew the earlier snapshots.

**Fix.** At its start a server schedules the deletion of each segment that its snapshot covers, for 36 s after that file's modification
time. A wrong wall clock can only delay that by 36 s, or make a lagging follower fetch a snapshot.

**Test.** `CompactionTest.restartDeletesTheCoveredSegmentsThatAreOlderThanTheRetention`.

**Cost.** A start reads the modification time of each segment that the snapshot covers. That was not measured.

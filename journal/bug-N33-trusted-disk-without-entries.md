# N33: `--trust-disk` accepted a directory with only the spare segment

**Found by.** An independent tester of the fixes (a model), before the release of 0.3.0.

**How it showed.** The only segment with entries was deleted and the machine rebooted. The command succeeded, and an acknowledged
job got 404.

**Cause.** O14's check accepted any segment file, and a running server has an empty spare one.

**Fix.** The command refuses an unverified directory without a log entry. Compaction always keeps a segment with entries.
[N94](bug-N94-lost-last-segments.md) covers a directory that has lost only its later segments.

**Test.** `RecoveryCommandsTest.trustDiskRefusesADirectoryWithOnlyASnapshotAndTheSpareSegment`.

**Cost.** The command also refuses a server that stopped between installing a snapshot and storing its next entry.

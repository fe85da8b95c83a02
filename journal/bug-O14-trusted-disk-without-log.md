# O14: `--trust-disk` accepted a directory without a log

**Found by.** An independent tester of the operator's tools (a model), on version 0.2.0.

**How it showed.** A rebooted server had lost its segments and snapshot, but not `metadata`. Once trusted, it elected a stale
server, and an acknowledged job got 404.

**Cause.** Only a missing `metadata` marked a directory as empty.

**Fix.** A directory without a mark is damaged if its log ends at index 0, or if it has no segment file, even with a snapshot. For
the second test to be sound, opening an empty log now keeps the header of one segment.

The loss of only the newest segments, together with a reboot, leaves no evidence. It is an old copy, which the operator's
statement excludes.

**Test.** The two `trustDiskRefuses` tests of `RecoveryCommandsTest`.

# N800: a directory whose log ended before its snapshot counted as damaged

**Found by** one of 2,000 random seeds of the simulator, in which a cluster of three never recovered.

**How it showed.** A server's log writes stalled, while it still applied entries and took a snapshot. It lost power, and restarted with
"the data directory has lost its log". Another server had been wiped meanwhile, so the two waited for each other.

**Cause.** The opening deletes segments that end before the snapshot. It kept the header of an empty segment, so that [an empty log differs from lost files](bug-O14-trusted-disk-without-log.md).
Without a spare segment it kept nothing, and then took its own deletion for a loss.

**Fix.** It keeps the header of the last segment, whether that was empty or not.

**Test.** `DataDirectoryTest.logThatEndsBeforeTheSnapshotIsNoDamageWithoutASpareSegment` failed without the fix.

# R4: a crash while a vote was stored counted as a reboot

**Found by.** An independent tester of the servers' core (a model), on version 0.2.0.

**How it showed.** With one of three servers down, another was killed during an election. It came back saying that the machine had
restarted, and the two had no quorum.

**Cause.** The metadata was renamed into place before the mark was updated. Metadata that is ahead of the mark looks like a
directory that has run on another machine, so the mark was deleted. A failed sync of the directory had the same effect.

**Fix.** A bit in the mark announces the write, and then admits the next sequence. A mark with that bit deletes no entry, in case
the directory did run elsewhere.

**Test.** `DataDirectoryTest.crashAfterTheRenameOfTheMetadataLeavesTheDiskIntact`.

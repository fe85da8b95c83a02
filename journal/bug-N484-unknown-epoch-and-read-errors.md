# N483, N484: a server that had lost its metadata took its epoch for the first

**Found by** an independent tester of the fixes (a model), in the fix of [N410](bug-N410-former-members-and-read-errors.md), before the release of 0.3.0.

**Symptom.** After a forced recovery, a server could read neither its metadata nor its segment, and set the metadata aside. Beside healthy peers it then never repaired itself (N483).
Beside the servers that the recovery had left out, it discarded the only copy of its log (N484).

**Cause.** The metadata that replaces a lost file has no epoch, which was read as epoch 0.

**Fix.** Such a server's epoch is unknown. It then discards a segment or snapshot only if its peers have a leader, because servers that know of a later epoch elect none.

**Tests.** `UnreadableFileTest.serverWithoutMetadataDiscardsASegmentOnceItsPeersHaveALeader` and `survivorWithoutMetadataKeepsItsSegmentBesideFormerServers` failed without the fix.

**Second fix.** Former servers that restarted during the read errors forgot the later epoch and elected a leader, and the survivor still discarded its segment. It now takes its epoch from the name of a file,
as [N410](bug-N410-former-members-and-read-errors.md#the-metadata-itself) describes. The first fix remains for a server without that file.
`UnreadableFileTest.survivorWithoutMetadataKeepsItsSegmentBesideFormerServersWithALeader` failed without the second fix. On real processes, the scripts of N483 and N484 pass.

**Cost.** In a cluster that has had no forced recovery or restore, a server with both faults waits for an operator if its peers cannot elect a leader without it.

# N483, N484: a server that had lost its metadata took its epoch for the first

**Found by** an independent tester of the fixes (a model), in the fix of [N410](bug-N410-former-members-and-read-errors.md), before the release of 0.3.0.

**Symptom.** After a forced recovery, a server could read neither its metadata nor its segment, and set the metadata aside. Beside healthy peers it then never repaired itself (N483).
Beside the servers that the recovery had left out, it discarded the only copy of its log (N484).

**Cause.** The metadata that replaces a lost file has no epoch, which was read as epoch 0.

**Fix.** Such a server's epoch is unknown. It then discards a segment or snapshot only if its peers have a leader, because servers that know of a later epoch elect none.

**Tests.** `UnreadableFileTest.serverWithoutMetadataDiscardsASegmentOnceItsPeersHaveALeader` and `survivorWithoutMetadataKeepsItsSegmentBesideFormerServers` failed without the fix.
On real processes the script of N483 passes. That of N484 keeps the log, but still fails for the discarded metadata, which is the open part of N410.

**Cost.** A server with both faults waits for an operator if its peers cannot elect a leader without it. Former servers that restart during the read errors forget the later epoch,
and can elect a leader of their own, as in L4. By reading, the file is then still moved to `discarded/`.

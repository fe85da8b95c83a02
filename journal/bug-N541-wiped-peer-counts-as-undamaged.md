# N541: a server discarded the only copy of acknowledged writes, on the word of a wiped peer

**Found by** an independent tester of consensus and storage (a model), in the fix of [N370](bug-N370-transient-read-errors.md), before the release of 0.3.0.

**Symptom.** One of three servers had missed ten writes, and another had lost its disk. The third could not read its log for 16 s, and moved it to `discarded/`. No server served afterwards, and the advised recovery lost the writes.

**Cause.** A recovering server answers with its floor once it has one, also before its log has reached it. That is right for elections, but the unreadable server took the answer for a copy of the log.

**Fix.** Until its recovery is complete, such a server sets `is_damaged` in its answer to a probe, and that answer does not count. Answers to recovery queries are unchanged.

**Test.** `UnreadableFileTest.wipedServerThatAwaitsTheLogIsNoReasonToDiscardASegment` failed without the fix. The tester's script passes with three servers.

**Limit.** A recovering peer of version 0.2.0 does not set the flag, so the case remains possible during the upgrade.

**Cost.** A server with a permanent read error waits until enough of its peers have completed their own recovery.

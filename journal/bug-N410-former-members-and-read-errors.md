# N410: former members made a sole voter discard its only log

**Found by** an independent tester of the fixes (a model), in the fix of [N370](bug-N370-transient-read-errors.md), before the release of 0.3.0.

**Symptom.** Three voters were reduced to one, by removals or by a forced recovery, and the other two still ran. After 10 s of read errors the voter moved its intact segment to `discarded/`, and stayed out of service.

**Cause.** One answer with an outdated membership, of any epoch, sufficed to show that the peers could replace the file.

**Fix.** Only answers from the server's own epoch count, and only the newest membership among them. If half of a membership's voters answer, one of them knows of any committed change of it.

**Tests.** `UnreadableFileTest.removedServersAreNoReasonToDiscardAFile` and `serversOfAnEarlierEpochAreNoReasonToDiscardASegment` failed without the fix. The tester's script passes its three cases with a segment.

**What stays open.** The epoch is in the metadata file. If that is the unreadable one, servers that a forced recovery left out can still cause its removal, which a test that is expected to fail shows.
For the log and the snapshot, see [N484](bug-N484-unknown-epoch-and-read-errors.md). Taking the epoch from them needs a scan that changes nothing, which was not built.

**Cost.** One more read of the metadata for each failed attempt to open the directory.

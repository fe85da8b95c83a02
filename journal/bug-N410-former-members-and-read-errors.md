# N410: former members made a sole voter discard its only log

**Found by** an independent tester of the fixes (a model), in the fix of [N370](bug-N370-transient-read-errors.md), before the release of 0.3.0.

**Symptom.** Three voters were reduced to one, by removals or by a forced recovery, and the other two still ran. After 10 s of read errors the voter moved its intact segment to `discarded/`, and stayed out of service.

**Cause.** One answer with an outdated membership, of any epoch, sufficed to show that the peers could replace the file.

**Fix.** Only answers from the server's own epoch count, and only the newest membership among them. If half of a membership's voters answer, one of them knows of any committed change of it.

**Tests.** `UnreadableFileTest.removedServersAreNoReasonToDiscardAFile` and `serversOfAnEarlierEpochAreNoReasonToDiscardASegment` failed without the fix. The tester's script passes its three cases with a segment.

**Cost.** One more read of the metadata for each failed attempt to open the directory.

## The metadata itself

**Symptom.** If the metadata was the unreadable file, servers that a forced recovery had left out still caused its removal. The log could follow ([N484](bug-N484-unknown-epoch-and-read-errors.md)).

**Cause.** The metadata held the only record of the epoch that the server consulted.

**Fix.** From epoch 1 on, the name of an empty file repeats the epoch (`EpochFile`). A scan of the log for the epoch was rejected, because a failing disk returns errors for the log too.

**Tests.** `UnreadableFileTest.serversOfAnEarlierEpochAreNoReasonToDiscardTheMetadata` and `survivorOfAnEarlierVersionRecordsItsEpochWhenItOpensItsFiles` failed without the fix.
The tester's script passes on real processes, with read errors of a loop device.

**Limit.** A directory that 0.2.0 recovered gets the file when 0.3.0 first opens it. Read errors during that very first opening meet the earlier rule.

**Cost.** One empty file and two syncs for each new epoch, and a listing of the directory at each opening. Version 0.2.0 selects its files by other suffixes.

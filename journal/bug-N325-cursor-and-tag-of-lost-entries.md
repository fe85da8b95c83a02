# N325: after a forced recovery, an event cursor and an entity tag from the lost entries were accepted

**Found by** an independent tester of the operator's tools (a model). A reader of events never learned that a job was gone, and `If-Match` overwrote a version that its client had not read.

**Causes.** A new epoch skips sequences, and a cursor among them counted as retained. The new epoch also issues the lost versions again, with the same run.

**Fix.** A cursor among the skipped sequences gets 410. The id in an entity tag includes the epoch.

**Tests.** `ChangeLogTest.sequencesThatANewEpochPassesOverAreSkipped` and `EpochTest.entityTagOfAnEarlierEpochMatchesNothing` failed without the fix.

**Cost.** Every tag from before a restore or recovery gets 412, also for an unchanged job. `expected_version` and a bare version still compare only the number.

# O9: a second recovery merged two histories

**Found by.** An independent tester of the operator's tools (a model), on version 0.2.0.

**How it showed.** After `recover --survivors 1` and 20 new jobs, server 2 turned up, and `--survivors 1,2` was run on both. They
never served, and 17 to 19 of the jobs were gone from server 1's log.

**Cause.** Survivors compared their logs by term and index alone. After a recovery, both histories use the same terms for
different entries, so the log-matching check spliced them.

**Fix.** A survivor's answer names the epoch of its log, and the later epochs that it has joined with that log. Two logs are
comparable only if one's epoch is among the other's. Otherwise the survivors begin no epoch, and their status asks the operator to
move one history aside.

Comparing only the logs' epochs would also refuse a survivor that took part in the first recovery and lagged. Preferring the newer
epoch would silently delete writes that only the returned server holds.

**Test.** `RecoveryCommandsTest.survivorsOfDifferentEpochsWaitUntilOneIsEmptied`, with either epoch in the higher term.

**Cost.** One new field each in the metadata and in the answer. A survivor of version 0.2.0 ignores them, and is not checked.

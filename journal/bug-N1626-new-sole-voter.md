# N1626: a new sole voter had its content only in mapped parts

**Found by** a model that tested storage on real processes.

**Symptom.** After `remove-server` had left one voter, 4 KiB of damage in a part lost the whole state.

**Cause.** The content moved to the heap only when a snapshot was loaded or written. The same held after a forced recovery with one survivor.

**Fix.** The replica's timer moves it in the background as soon as the applied state has one voter. Requesting a snapshot instead was rejected, because a snapshot can fail or be deferred.

**Cost.** None.

**Test.** `IncrementalSnapshotTest.serverThatBecomesTheSoleVoterMovesItsChunksToTheHeap` failed before the fix, for both ways. The original case now returns all 80 jobs.

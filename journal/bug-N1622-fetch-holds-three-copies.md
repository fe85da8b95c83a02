# N1622: a fetch of a state within the budget ended the server with OutOfMemoryError

**Found by** a model that tested storage on real processes.

**Symptom.** With secrets of 504 MiB and a heap of 1.5 GiB, a follower exited while it fetched a snapshot.

**Cause.** The fetch parsed the snapshot while it arrived. Since jobs are built by partition, the parser only collected the bytes of all records until the end, beside the old state and the new one.

**Fix.** A fetched snapshot is loaded from its file, like the one at a start. The parser's thread and the second way to load a state are gone.

| Option | Result |
|---|---|
| Apply secrets as they arrive | Rejected. Large specs, slots and idempotency keys would remain |
| Free each batch after its parse | Rejected. Every partition has jobs in every batch |
| Map the stored file | Chosen. The contents also stay out of the heap |

**Cost.** Reading the file no longer overlaps the transfer. That step took about 220 ms for the full-size state in [an earlier measurement](mapped-content.md), where copying the chunks instead
made the later steps slower by more than that. The old state's chunks are first copied to the heap (N1620). The whole fetch was not timed again.

**Test.** `IncrementalSnapshotTest.fetchedStateIsMappedInPlaceOfTheDeletedParts` failed before the fix. The original case now passes.

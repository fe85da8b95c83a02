# N1620: after a fetch, a server kept its deleted parts mapped, and never compacted again

**Found by** a model that tested storage on real processes.

**Symptom.** On a disk of the documented size, every later snapshot failed for lack of space, until the log had filled the disk.

**Cause.** The encoder unmapped the parts only after its next snapshot, which needed their space.

**Fix.** The encoder unmaps its files when it adopts a loaded snapshot. A fetched snapshot that the state does not need is never loaded, so the encoder also does so before it writes, if the stored snapshot is not the one that it maps.

**Cost.** Unmapping copies the old state's chunks to the heap, which the budget allows for.

**Test.** `IncrementalSnapshotTest.fetchedStateIsMappedInPlaceOfTheDeletedParts` and `partsThatAFetchHasDeletedAreUnmappedBeforeTheNextSnapshotNeedsTheirSpace` fail without the fix.
In the original case no snapshot fails now.

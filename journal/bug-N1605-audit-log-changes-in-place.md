# N1605: a full audit log took every server out of service

**Found by** a model that tested 0.4.0 with a full audit log. It is in 0.3.0 too.

**How it showed.** Once two chunks with the records of several namespaces had been evicted, every server logged that its records did not sum to their digest,
and left service. That recurred after a restart and after a forced recovery.

**Cause.** `List.set` of Bifurcan 0.2.0-rc1 marks the nodes that it copies with the list's editor, which is null for every persistent list. The next `set` therefore
changes them in place. `AuditLog.rewriteChunk` then subtracted the new chunk instead of the old one, and earlier states changed too.
No test saw it: none had more than 32 chunks, which the list keeps outside its tree, and the simulator wrote no audit records.

**Fix.** The chunks are in Bifurcan's `SortedMap`. The old digests [still apply](confirmed-entries.md#the-old-digests).

**The same mistake elsewhere.** The state's other writes in place are `IntTrie.with` for a series of writes, and `HashTrie` while a snapshot loads. Reading them found no mistake. Two checks now enforce the rule:

- `MutationCheck` copies the fields of every object that a published state reaches, also in the library, and compares them later.
- `ReplayComparison` restarts from a snapshot at varying intervals, and compares all primary and derived records with those of the apply that never restarted.

Both run in every simulator run and in the random tests of the controller. Seeds from 2,000,000 lower the bounds (`HistoryBounds`), and `HistoryLoad` passes those of the
audit log, keys, incidents and events many times. Such a run pauses its load while a client retries, and names no predecessor whose key may have expired.

**Cost.** A chunk's lookup is logarithmic. During the rolling upgrade the audit log may grow to twice its bound.

**Tests.** `AuditLogPersistenceTest` and `AuditLogTest.fullLogOfSeveralNamespacesKeepsItsDigest` fail with the old class. The rerun on real processes holds.

# N392: a sole server lost the writes that followed a change of a damaged record

**Found by.** A reading of the code for [L6](bug-L6-unverified-records.md) (by a model).

**Symptom.** On a real sole server, one field of a job was changed in memory. A scale of that job and five new jobs were acknowledged. The scrubber then ended the server, and after
its restart the five jobs were gone.

**Cause.** The entry's digest included the damaged record. A follower would have rejected it at once. A sole voter trusts its own prediction, so only the replay of the log rejected it, and
skipped every entry behind it.

**Fix.** Before a sole voter applies its own entry, it verifies the records that the entry relies on. If a full scrub confirms a difference, it exits without acknowledging anything.

- Jobs and workers have checksums (`EntryInputs`). This was the first fix, after which the run above lost nothing.
- For slots, renewals, tokens, namespaces, secrets, incidents, the cluster's information, audit chunks and idempotency records, it keeps the hash that each had when it was written (`RecordHashes`).
  It compares those that the entry replaces, deletes or copies.

Applying each entry to a second copy of the state was rejected, because it needs twice the memory.

**Tests.** `DamagedRecordApiTest.soleServerEndsBeforeItAppliesAWriteOfADamagedJob`, `...OfADamagedWorker` and `...OfADamagedNamespace` failed without their fixes. `RecordHashesTest` has a case for each kind of record.
On a real sole server whose launcher changed a namespace in memory, five acknowledged jobs were lost before the second fix, and none after it. A damaged secret caused no loss either.
In 2,000 simulator seeds, no comparison caused a needless scrub.

**Limit.** The checks cover stored records. They miss a fault in an entry that is still in flight, in the fields that hold the digest, or before the server's first own entry of a term.

**Cost.** A sole voter hashes each written record twice more on its replica thread, and all of them once in each term. It keeps about 16 bytes for each record. A change of a token, namespace or secret
visits all of its kind, without hashing them. None of this was measured. Other clusters do nothing more.

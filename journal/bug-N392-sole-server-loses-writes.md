# N392: a sole server lost the writes that followed a change of a damaged record

**Found by.** A reading of the code for [L6](bug-L6-unverified-records.md) (by a model).

**Symptom.** On a real sole server, one field of a job was changed in memory. A scale of that job and five new jobs were acknowledged. The scrubber then ended the server, and after
its restart the five jobs were gone.

**Cause.** The entry's digest included the damaged record. A follower would have rejected it at once. A sole voter trusts its own prediction, so only the replay of the log rejected it, and
skipped every entry behind it.

**Fix.** Partial. Before a sole voter applies its own entry, it verifies the jobs and workers that the entry names against their checksums (`EntryInputs`). If a full scrub confirms a difference, it exits
without acknowledging anything. The same run now loses nothing.

**Still open.** The slots of a job with over 256, which share one checksum, and tokens, namespaces, secrets and the other records, which have none. Applying each entry to a second copy of the state would cover
them, at twice the memory; that was not built.

**Tests.** `DamagedRecordApiTest.soleServerEndsBeforeItAppliesAWriteOfADamagedJob` and `...OfADamagedWorker`. `...OfADamagedNamespace` is expected to fail.

**Cost.** A sole voter hashes those records for each entry, on its replica thread. It was not measured. Other clusters do nothing more.

# N21: a repeated worker removal returned another result

**Found by.** An independent tester of the clients (a model), on the work for 0.3.0.

**Symptom.** A volume was `created` in the first response, and `missing` in the repeat. Unclaimed volumes were left out.

**Cause.** Each request listed the volumes anew. It also waited for a scan, as did `volume adopt` and `volume delete --id`.

**Fix.** From feature level 3 the list is recorded with the result, up to 256 KiB. The three searches run on the threads of writes.

**Tests.** `StateViewsApiTest.repeatedRemovalOfAWorkerListsTheSameVolumes`.

# N351: a repeat of `volume delete --all` failed, or deleted a newer volume

**Found by.** An independent tester of the API and the clients (a model).

**Symptom.** An immediate repeat with the same key exited with 1. After the job had run again with two slots, the repeat deleted the new volume of slot 1.

**Cause.** Each attempt listed the slots anew, and each slot has a key of its own.

**Fix.** The command first records the id of the job's newest volume under its key. No request stores a client's data, so it uses a write that is always refused: a refusal is
recorded too, and the same key with another id gets 400. The newest volume is deleted last, so an unfinished command continues. Otherwise it succeeds if no volume is left, and else fails without deleting any.
A server-side deletion of all volumes would need a new command and bounded steps, and was not built.

**Test.** `VolumeLifecycleTest.repeatedDeletionOfAllVolumesDeletesNoNewerOne`. The tester's reproduction passes.

**Cost.** One more write. A repeat does not print the first attempt's slots.

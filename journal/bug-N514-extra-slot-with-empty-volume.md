# N514: an extra slot served the stable version from a new, empty volume

**Found by** an independent tester of workers and volumes (a model).

**Symptom.** Version 1 had a volume. Version 2 had none, and had `canary: 1` with `max_surge` or `surge_after`. An extra slot ran version 1 on an
empty volume, and discovery listed it as healthy. The volume stayed after the slot had ended.

**Cause.** The parser refuses both fields beside a volume, but sees only the submitted version. Until the promotion, and after a failure, an extra slot runs the stable one.

**Fix.** A job has no extra slots while they would run a version with a volume (`JobGoal.allowsExtraSlots`).

**Tests.** `ExtraSlotTest.maxSurgeWaitsForThePromotionIfTheStableVersionHasAVolume` and `surgeAfterWaitsForThePromotionIfTheStableVersionHasAVolume` failed without the fix.
Both variants of the tester's script pass on real processes.

**Cost.** Such a job's canary replaces a task in place, so it has one healthy task fewer meanwhile, as in any rollout of the version with the volume.

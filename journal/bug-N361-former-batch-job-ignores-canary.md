# N361: a former batch job started an unpromoted version in every empty slot

**Found by** a reading of the code. A batch job of three slots that became a service with `canary: 1` ran three tasks of the new
version without a promotion.

**Cause.** A batch version could not be the fallback version, because its tasks must not run again. Without a fallback version, every
empty slot got the new one.

**Fix.** A batch version can be the fallback version, but `Rollout.fallback_disabled` keeps it from starting. The slots outside the
canaries stay empty.

The first attempt ignored `max_surge` for such a job. Seed 910202 of the simulator showed that it then stopped a healthy task without an extra one.
Now the canaries take only slots that are not available (`formerBatchJobWithMaxSurgeStopsNoTaskForItsCanaries`).

**Test.** `CanaryTest.formerBatchJobStartsOnlyItsCanariesBeforeThePromotion` and
`slotOfAFormerBatchJobStaysEmptyOnceItsTaskHasCompleted` failed without the fix.

**Cost.** Such a job now waits for its promotion. Deleting a secret of the batch version needs force until then.
With `max_surge`, the rollout fails if every batch task outlasts `progress_deadline`.

# N361: a former batch job started an unpromoted version in every empty slot

**Found by** a reading of the code. A batch job of three slots that became a service with `canary: 1` ran three tasks of the new
version without a promotion.

**Cause.** A batch version could not be the fallback version, because its tasks must not run again. Without a fallback version, every
empty slot got the new one.

**Fix.** A batch version can be the fallback version, but `Rollout.fallback_disabled` keeps it from starting. The slots outside the
canaries stay empty, and no extra slot is requested.

**Test.** `CanaryTest.formerBatchJobStartsOnlyItsCanariesBeforeThePromotion` and
`slotOfAFormerBatchJobStaysEmptyOnceItsTaskHasCompleted` failed without the fix.

**Cost.** Such a job now waits for its promotion. Deleting a secret of the batch version needs force until then.

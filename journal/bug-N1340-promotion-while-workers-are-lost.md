# N1340: a system job is promoted while its other workers are lost (open)

**Found by** `RandomRolloutTest`, in seed 228; it is the only failure in 600 seeds.

**How it showed.** A system job with `canary: 2` ran on three workers. Two were removed and rejoined. In between, the job had no more slots than canaries, so its rollout was promoted, and the returning workers got the new version.

**Cause.** A rollout without slots beyond its canaries needs no promotion. For a system job that number depends on the fleet at that moment.

**Not fixed.** Waiting for a user in that case would also halt every update of a system job on a small fleet. No fix was tried; the rollout would have to store how many slots it began with.

**Test.** `RandomRolloutTest.systemCanariesAwaitPromotionWhileTheOtherWorkersAreLost` is expected to fail.

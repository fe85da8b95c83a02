# N1340: a system job was promoted when its other workers were removed

**Found by** `RandomRolloutTest`, in seed 228; it was the only failure in 600 seeds.

**How it showed.** A system job with `canary: 2` ran on three workers. Two were removed and rejoined. In between, the job had no more slots than canaries, so its rollout was promoted, and the returning workers got the new version.

**Cause.** A rollout without slots beyond its canaries needs no promotion. A service's versions tell whether it had more before a scale-down. Nothing told that for a system job, whose number follows the fleet.

**Fix.** Once an unpromoted rollout of a system job has more slots than canaries, it stores their number (`Rollout.slot_count`), and then needs a promotion unless `canary` is raised to that.

**Not chosen.** Storing the old version's slots at the submission misses a version that widens its placement. Always waiting for a user would halt every update on a small fleet.

**Tests.** `RandomRolloutTest.systemCanariesAwaitPromotionWhileTheOtherWorkersAreLost` and `CanaryTest.removalOfTheOtherWorkersDoesNotPromoteASystemCanary` failed without the fix.

**Cost.** One more write of the job's record in such a rollout. Nothing is stored until every server runs 0.4.0.

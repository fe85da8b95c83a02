# N503: a former batch job was promoted with one canary of three

**Found by** an independent tester of the fixes (a model). It came from the fix of N361, before the release of 0.3.0.

**Symptom.** A batch job with one completed slot of four became a service with `canary: 3`, `max_surge: 1` and `auto_promote`. The first healthy task promoted it.

**Cause.** With `max_surge`, such a job's running tasks give way to no canary, so one canary counted as all that it could have.

**Fix.** That holds only for a manual promotion. An automatic one waits for `canary` healthy tasks.

**Test.** `CanaryCapacityTest.formerBatchJobIsPromotedOnlyWithAllItsCanaries` failed without the fix.

**Cost.** If too few batch tasks end within `progress_deadline`, the rollout fails.

# N286: a failed system canary can be promoted once all workers are drained

**Found by** an independent tester of the fixes (a model), on real processes. The only canary exited with 1, the workers were drained,
and `job promote` succeeded.

**Cause.** Since the fix of N255, the record of a failed canary on a drained worker is deleted, and `CanaryHealth` counts a job without
slots as healthy.

**Open**, and no fix was attempted. `CanaryTest.failedSystemCanaryIsNotPromotedAfterAllWorkersAreDrained` is expected to fail.

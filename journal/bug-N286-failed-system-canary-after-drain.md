# N286: a failed system canary can be promoted once all workers are drained

**Found by** an independent tester of the fixes (a model), on real processes. The only canary exited with 1, the workers were drained,
and `job promote` succeeded.

**Cause.** Since the fix of N255, the record of a failed canary on a drained worker is deleted, and `CanaryHealth` counted a job without
slots as healthy. That included a service that was scaled to 0. It also counted a second canary that was drained before it was healthy.

**Fix.** `job promote` needs a canary. One whose worker is away counts only if it was healthy until its stop, which
`Slot.interrupted_unhealthy` records from feature level 3. Otherwise another worker gets the canary.

**Test.** In `CanaryTest`, `failedSystemCanaryIsNotPromotedAfterAllWorkersAreDrained`, `failedCanaryIsNotPromotedAfterAScalingToZero` and
`systemCanaryThatWasDrainedBeforeItWasHealthyIsNotPromoted` failed without the fix.

**Cost.** A service with `count: 0` cannot be promoted, even if its canary was healthy. Scale it up first, or submit it with `canary: 0`.

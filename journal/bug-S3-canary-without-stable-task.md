# S3: a job with a canary could not be repaired once it had no task

**Found by** an independent tester of the scheduler (a model). The stable version fitted nowhere, or had used up its attempts. The
correction never started, and was reverted.

**Cause.** Only a live task could become a canary. And a blocked vacancy of the stable version kept the job from asking for the
canary's worker.

**Fix.** `CanarySlots` lets the two versions alternate while slots stay empty, in periods that double from 1 s to 32 s. In the new
version's period, empty slots become canaries, in rotation. The choice is stored only by the task that starts.

**Rejected.** Always preferring the new version would let one that fits nowhere keep stable slots empty.

**Test.** `CanaryTest.canaryStartsAlthoughTheStableVersionFitsNowhere`, `slotThatWasGivenUpBecomesTheCanary` and
`blockedStableSlotDoesNotHoldUpTheCanary` failed without the fix. The tester's reproduction on real processes now holds.

**Cost.** Such a canary starts 1 s late. While both versions are blocked, the job's reason alternates and its reservations start
again.

# N590: the `shutdown_delay` of an extra slot failed the next rollout

**Found by** an independent tester of the fixes (a model), as a gap in the fix of N528.

**Symptom.** A job had `max_surge: 1`, `shutdown_delay: 20s` and `progress_deadline: 10s`. A healthy version that followed a rollout at once was reverted before any of its tasks had started.

**Cause.** Its extra slot still held the previous rollout's task. The deadline paused only for the delays of regular slots.

**Fix.** It also pauses while no regular slot is unavailable and every extra slot has a task in its delay.

**Test.** `ExtendedDeadlineTest.rolloutWaitsForTheShutdownDelayOfThePreviousExtraTask` failed without the fix. The tester's script passes on real processes.

**Cost.** A rollout whose extra task fits nowhere fails up to one `shutdown_delay` later.

# N137: after a leader change, a revert stopped the only healthy task

**Found by** an independent tester of the scheduler (a model), on real processes. A service with `count: 1` and `max_surge: 1` left
discovery until its reverted slot was healthy.

**Cause.** A new leader starts the rollout's deadline and that of the extra slot together. When both expired, the slot's vacancy for
the stable version counted as the overdue one.

**Fix.** The extra slot's deadline starts again when a rollout fails, and with each new rollout.

**Test.** `RolloutProgressTest.revertAfterALeaderChangeKeepsTheExtraSlotUntilItsOwnTaskIsHealthy` failed without the fix.

**Cost.** An extra slot that holds the only capacity can last one `progress_deadline` longer.

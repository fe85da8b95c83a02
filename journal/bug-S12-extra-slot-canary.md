# S12: an extra slot ran the unpromoted version

**Found by** an independent tester of the scheduler (a model). With `canary: 1` and `max_surge: 1`, two slots ran it.

**Cause.** The extra slot's starting task was outdated and unavailable, so the rollout replaced it at once.

**Fix.** An extra slot is not updated until the promotion, and a task of the new revision counts as a canary in any slot.

**Test.** `CanaryTest.extraSlotRunsTheStableVersion` failed without the fix. Its first form passed, because it reported the task
healthy without a pass in between. The tester's reproduction on real processes now holds.

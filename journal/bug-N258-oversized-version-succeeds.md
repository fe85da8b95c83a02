# N258: a version of which one task fitted succeeded, if the old tasks had just failed

**Found by** an independent tester of the fixes (a model), on real processes. It was submitted during the restart delay of all three
slots.

**Cause.** The fix of N134 passed every slot that was empty before the rollout, whatever the reason.

**Fix.** The rollout stores whether the stable version was blocked when it began, from feature level 3. Only then does it pass empty
slots. [N281](bug-N281-blocked-slot-after-failure.md) and [N283](bug-N283-oversized-version-after-drain.md) changed the other conditions.

**Test.** `RolloutProgressTest.rolloutDoesNotPassSlotsThatWereOnlyAwaitingTheirRestart` failed without the fix.

**Cost.** One field in the rollout's record.

# N281: a healthy version was reverted if the blocked slot had failed once

**Found by** an independent tester of the fixes (a model), on real processes. One of three tasks exited, and its worker was drained. A
healthy version updated the other two slots, and failed at `progress_deadline`.

**Cause.** The fix of N258 passed no slot with a failure count, and nothing resets the count of an empty slot.

**Fix.** The count is ignored. The comparison of requirements from [N283](bug-N283-oversized-version-after-drain.md) rejects the
oversized versions that this condition was meant for.

**Test.** `RolloutProgressTest.rolloutPassesABlockedSlotWhoseLastTaskFailed` failed without the fix.

**Cost.** None.

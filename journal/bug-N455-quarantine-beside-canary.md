# N455: with `canary` and `max_surge`, a corrected job was quarantined again

**Found by** an independent tester of the fixes (a model), as a gap in the fix of [N305](bug-N305-quarantine-by-earlier-regexp.md).

**Symptom.** The job was submitted without its costly regexp, and was quarantined again at once.

**Cause.** Until the promotion, an extra or empty slot starts the stable version, whose search evaluated that regexp.

**Fix.** If a submission ends a quarantine and changes the placement, no task of the earlier version starts before the promotion.

**Test.** The case with a canary and an extra slot of `CostlyInputTest.submissionWithoutTheCostlyRegexpEndsTheQuarantine` failed without the fix. The tester's script passes on real processes.

**Cost.** In that one rollout, a canary has no extra slot, and a slot whose old task ends stays empty until the promotion.

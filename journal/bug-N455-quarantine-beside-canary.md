# N455: with `canary` and `max_surge`, a corrected job was quarantined again

**Found by** an independent tester of the fixes (a model), as a gap in the fix of [N305](bug-N305-quarantine-by-earlier-regexp.md).

**Symptom.** The job was submitted without its costly regexp, and was quarantined again at once.

**Cause.** Until the promotion, an extra or empty slot starts the stable version, whose search evaluated that regexp.

**Fix, in part.** If a submission ends a quarantine and removes a regexp of the stable version, no task of that version starts before the promotion.

**Open.** With `canary` and `max_surge`, the extra slot then stays empty, so the canary needs an empty slot. Otherwise the rollout fails at its deadline, and its
revert restores the regexp. `job status` says to set `canary` or `max_surge` to 0. The first fix replaced a task without an extra one, which broke the promise
of `max_surge` ([N562](bug-N562-canary-without-extra-task.md)). An extra task of the new version beside its canary would exceed `canary`.

**Test.** `CostlyInputTest.canaryAfterAQuarantineStopsNoTaskBeforeAnExtraOneIsHealthy` checks that the submission ends the quarantine.
`canaryWithAnExtraSlotReplacesTheVersionWithTheCostlyRegexp` is expected to fail.

**Cost.** In that one rollout, a slot whose old task ends stays empty until the promotion, unless it becomes a canary.

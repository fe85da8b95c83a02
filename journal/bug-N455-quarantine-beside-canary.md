# N455: with `canary` and `max_surge`, a corrected job was quarantined again

**Found by** an independent tester of the fixes (a model), as a gap in the fix of [N305](bug-N305-quarantine-by-earlier-regexp.md).

**Symptom.** The job was submitted without its costly regexp, and was quarantined again at once.

**Cause.** Until the promotion, an extra or empty slot starts the stable version, whose search evaluated that regexp.

**First fix.** If a submission ends a quarantine and removes a regexp of the stable version, no task of that version starts before the promotion.

With `canary` and `max_surge`, the extra slot then stayed empty, so no task could stop for a canary, and the rollout failed at its deadline. Replacing a task without an extra one broke the promise
of `max_surge` ([N562](bug-N562-canary-without-extra-task.md)). The same stalled a change from a system job to a service that 0.3.0 had stored, whose old version starts no task either: it began no canary.

**Second fix.** Where the old version cannot start, an empty extra slot may become a canary, like any empty regular slot. It counts towards `canary`, and keeps its slot until the promotion.
We had assumed that the extra task must run beside a canary, which would exceed `canary`; it can be the canary. The rule that let such a rollout await its promotion with too few canaries is deleted.

**Tests.** `CostlyInputTest.canaryWithAnExtraSlotReplacesTheVersionWithTheCostlyRegexp`, and the three tests of `TypeChangeTest` for a canary in an extra slot, failed without the second fix.
The first needed one more round of reports, for the exit of the extra task. `canaryAfterAQuarantineStopsNoTaskBeforeAnExtraOneIsHealthy` now expects that task in place of the advice to set `max_surge` to 0.

**Cost.** In that one rollout, a slot whose old task ends stays empty until the promotion, unless it becomes a canary. Once all canaries run in regular slots, a drain gets no extra slot and waits for the promotion or its deadline.

# N282: without a stable version, canary was ignored if the old tasks were restarting

**Found by** an independent tester of the fixes (a model), on real processes. Version 2 arrived within the `min_healthy` of all tasks of
version 1. While it awaited promotion, every old task that ended restarted as version 2.

**Cause.** The fix of N256 chose `Rollout.fallback_revision` only among the tasks that were healthy at the submission.

**Fix.** The first version of a run is promoted, and every later rollout without a stable version has a fallback. One ranking of the
promoted revisions selects it: healthy tasks, then slots, then the revision that new slots got so far. A submission of that revision
needs no canaries. The history retains it.

**Incomplete attempt.** The first fix tried healthy tasks, the previous rollout's fallback and active tasks in turn. It found none if all
slots awaited a restart, and could inherit the submitted revision itself. `RolloutInvariants` did not check those cases.

**Test.** In `CanaryTest`, `canaryLimitHoldsIfNoOldTaskRanAtTheSubmission`, `fallbackVersionOutlastsThePruningOfTheHistory` and
`submissionOfTheFallbackVersionRemovesTheCanary` failed without the fix, and
`slotsKeepThePreviousVersionAlthoughItsTasksWereRestartingAtTheSubmission` without the first. `RolloutInvariants` now keeps its own
set of promoted revisions, and requires a documented reason for every promotion.

**Cost.** The fallback may be a version that has never been healthy, or has never started. So the correction of such a version needs
`job promote` or `auto_promote` if it has `canary`. The history may hold one more version.

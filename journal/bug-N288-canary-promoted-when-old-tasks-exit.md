# N288: without a stable version, a canary is promoted when all old tasks exit once

**Found by** an independent tester of the fixes (a model), on real processes. The old tasks exited before the canary was healthy, and all
slots started the new version.

**Cause.** `Rollouts.isPromotionDue` promoted a version if the job had neither a stable version nor an outdated task. It ignored
`Rollout.fallback_revision`.

**Fix.** That rule applies only if the empty slots have no other version to start. Since [N282](bug-N282-canary-while-tasks-restart.md),
that leaves a former batch job, and a rollout from below feature level 3. A version still repairs a job that has never run, because an
empty slot can be a canary.

**Test.** `CanaryTest.canaryIsNotPromotedWhenAllOldTasksExitOnce` failed without the fix.

**Cost.** Such a repair waits for its promotion.

# N288: without a stable version, a canary is promoted when all old tasks exit once

**Found by** an independent tester of the fixes (a model), on real processes. The old tasks exited before the canary was healthy, and all
slots started the new version.

**Cause.** `Rollouts.isPromotionDue` promotes a version if the job has neither a stable version nor an outdated task. It ignores
`Rollout.fallback_revision`.

**Open**, and no fix was attempted. That rule also lets a version repair a job that has never run, which a fix must preserve.
`CanaryTest.canaryIsNotPromotedWhenAllOldTasksExitOnce` is expected to fail.

# N254: a service that becomes a system job did not restart every old task before the promotion

**Closed in 0.4.0** by [explicit rollouts](explicit-rollouts.md): a live job's type cannot change. The text below describes 0.3.0.

**Found by** an independent tester of the fixes (a model), on real processes.

**Cause.** A system job's slot started only on the worker whose id is its index. If that worker was absent, or the stable version
excluded it, a slot whose old task had ended stayed empty until the promotion or a revert.

**Fix.** The stable version of a former service keeps its type, and a slot's worker now follows from the version that it starts. Such a slot
is placed like any service's, but not on a worker that a canary waits for. A slot that a scale-down has removed stays empty.

With that, seed 46 of `RandomRolloutTest` exceeded a quota: the usage had counted these slots only while they had a task. It now counts them until the promotion.

The simulator's `LogChecker` had required that every task of a system job starts on its slot's worker. It now accepts another worker for a
service version that restarts in its own slot before the promotion, and `ProgressChecker` requires that restart.

**Test.** In `CanaryTest`, `formerServiceRestartsASlotWhoseIndexIsNoWorkersId`, `formerServiceReplacesTheTasksOfADrainedWorker` and
`quotaUsageOfAFormerServiceIncludesASlotThatIsAboutToRestart` failed without the fix.

**Cost.** A change to a system job with canaries needs quota for the service's slots and for every worker. A stable version with a volume
still starts only on the worker whose id is the slot's index; the type can change only after all its volumes were deleted.

**Open.** `CanaryTest.formerServiceWithAVolumeRestartsASlotWhoseIndexIsNoWorkersId` shows that rest, and is expected to fail. A restart on another worker would create a
volume in a slot whose index is not that worker's id. A system job identifies each volume by that id, so the slot's data could pass to another worker's task ([D2](bug-D2-type-change-volumes.md)).
The slot stays empty until the promotion or a revert. No change was tried.

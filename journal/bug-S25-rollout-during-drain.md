# S25, D7: a rollout succeeded while a pinned task kept the old version

**Found by** independent testers of the scheduler and of data (models). A task with a volume on a draining worker kept its old
version and secret after `job run` or `job restart` had exited with 0.

**Cause.** A draining worker took no task, so the rollout skipped each task that could not leave it.

**Fix.** Pinned and system tasks are replaced in place until the drain's deadline, once the version is healthy in another slot, if
there is one. A pinned slot also restarts there when the new version fails, so that it is reverted.

[N73](bug-N73-oversized-update-during-drain.md) and [N74](bug-N74-bad-system-update-during-drain.md) were regressions of this fix.

**Rejected.** Waiting for the drain, which lasts an hour, would revert a healthy version at `progress_deadline`.

**Test.** `PinnedSlotTest.rolloutUpdatesAPinnedTaskOnADrainingWorker`, `badVersionOnADrainingWorkerIsRevertedThere` and
`SystemRolloutTest.taskOnADrainingWorkerGetsOnlyAVersionThatIsHealthyElsewhere` failed without the fix. The tester's reproduction
on real processes now holds.

**Cost.** A draining worker can start a task. The simulator's `LogChecker` now permits that for a system task's successor. If that
task fails, it does not restart.

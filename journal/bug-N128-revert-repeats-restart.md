# N128: a revert across a restart replaced every task

**Found by** an independent tester of the scheduler (a model). After a run, `job restart` and a change of `priority`, a revert to version 1
replaced every task, or ran a completed batch job again. If such a revert failed, the automatic revert replaced the healthy stable tasks
too.

**Cause.** A revert restored the old version's hidden `restart_id`, which is part of the revision. A submission keeps the current one.

**Fix.** A revert keeps the current `restart_id` too (`JobVersions.withCurrentRestart`). One case keeps its old meaning: a return to the
stable version's tasks takes that version's id, so it cancels an unfinished or failed restart. Since the revision may now differ from the
restored version's, a revert that arrives at the current, unpromoted revision promotes nothing.

**Test.** `RerunTest.revertAcrossARestartStartsNoTask`, `failedRevertAcrossARestartReplacesOneSlot` and
`revertAcrossARestartDoesNotPromoteTheCurrentCanary` failed without the fix.

**Cost.** None.

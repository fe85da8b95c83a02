# N1950: a forced recovery discarded a completion

**Found by** a model that tested forced recoveries on real processes.

**Symptom.** A batch task started and completed while the quorum was lost. After the recovery it ran again, or failed its `at_most_once` job.

**Cause.** No report of a task without a recorded start was believed, because [another history may have given its id to another task](epochs-and-forks.md).

**Fix.** The worker [lists its batch tasks](bug-N1976-at-most-once-after-recovery.md) with the `work_id` of their launches. If that is the recorded task's, the work is the same, and its completion counts.
A completion that follows the list carries the `work_id` in its own report.

**Limits.** Such a task that still runs is stopped, as before. A result that an earlier supervisor has stored has no `work_id`.

**Test.** `RecoveredEpochTest.taskThatCompletesWithoutAQuorumIsRecordedAsCompleted`. The case on real processes now passes.

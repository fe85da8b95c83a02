# N525: a lower `min_healthy` during a rollout got a healthy version reverted

**Found by** an independent tester of the scheduler (a model), on real processes.

**Symptom.** A release with `min_healthy: 15m` was submitted again with 3 s and a `progress_deadline` of 20 s. It was reverted, and `job run` said only that its version was superseded.

**Cause.** A task keeps the `min_healthy` of its launch, but the rollout used the newest deadline. The CLI reported a revert only if its own version had begun the rollout.

**Fix.** While a starting task may have a longer `min_healthy` than the job, the deadline of that task's version applies. If the task ends after the job's own deadline, that begins again.
A replacement of the task would break the rule that a change of `update` leaves tasks alone, and a worker cannot be told a new value.
The CLI reports the revert for every version of the failed rollout.

**Test.** In `ExtendedDeadlineTest`, `taskWithALongerMinHealthyKeepsTheDeadlineOfItsVersion` and `successorOfATaskWithALongerMinHealthyGetsTheCurrentDeadline` failed without the fix,
as did `MockApiTest.revertOfARolloutThatAnEarlierVersionBeganIsReported`. With a `min_healthy` of 45 s, the tester's script passes on real processes.

**Cost.** The rollout still waits for the longer `min_healthy` of the tasks that had started. A pass after the deadline visits every slot. The earlier deadline is
forgotten once its version has left the history, after six more changes.

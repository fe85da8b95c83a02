# N591: a lowered `min_healthy` still reverts a healthy release after further changes

**Found by** an independent tester of the fixes (a model), as a gap in the fix of N525. **Open, for lack of time.**

**Symptom.** A release starts with a long `min_healthy`, which a second submission lowers together with `progress_deadline`. After seven more changes that replace no task, the release is reverted at the short deadline.

**Cause.** The task keeps the `min_healthy` of its launch, and the rollout reads that version's deadline from the history. A live task retains only one version of its revision there.

**Test.** `ExtendedDeadlineTest.taskKeepsTheDeadlineOfItsVersionAfterFurtherChanges` is expected to fail.

**Cost.** None, because nothing was changed. A fix would retain the launch version of each task that is not yet healthy.

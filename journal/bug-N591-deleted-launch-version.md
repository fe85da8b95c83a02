# N591: a lowered `min_healthy` still reverts a healthy release after further changes

**Found by** an independent tester of the fixes (a model), as a gap in the fix of N525. It stayed open in 0.3.0, and is fixed in 0.4.0.

**Symptom.** A release starts with a long `min_healthy`, which a second submission lowers together with `progress_deadline`. After seven more changes that replace no task, the release is reverted at the short deadline.

**Cause.** The task keeps the `min_healthy` of its launch, and the rollout reads that version's deadline from the history. A live task retains only one version of its revision there.

**Fix.** A task stores the `min_healthy` and `progress_deadline` of its placement, and both its launch and the rollout read them there. Before, the launch took the newest
version of the revision, so the rollout had to assume the worst of all versions since the placement. A task from below feature level 4 still relies on the history.

**Not taken.** This file used to propose retaining the launch version of each task that is not yet healthy. That keeps a whole spec for two numbers, and lets the history grow with the tasks.

**Test.** `ExtendedDeadlineTest.taskKeepsTheDeadlineOfItsVersionAfterFurtherChanges` failed before.

**Cost.** About 9 bytes in each record of a task whose `min_healthy` is not 0, by the encoding; not measured.

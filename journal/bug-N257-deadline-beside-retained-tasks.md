# N257: the manual omitted when a system rollout keeps its deadline

**Found by** an independent tester of the fixes (a model). A version whose workers were all drained was reverted at its deadline.

**Cause.** That is intended while excluded workers keep old tasks, as [N87](bug-N87-drained-system-rollout.md) explains. The manual said otherwise.

**Fix.** The manual names the exception.

**Test.** `SystemRolloutTest.versionThatMatchesOnlyADrainedWorkerIsRevertedWhileOthersKeepTheirTasks` shows the behaviour.

**Cost.** None: only the manual changed.

# N87: a system job's rollout succeeded if its only worker was drained

**Found by** an independent tester of the fixes (a model), on real processes. The new version's only task never passed its check.
`job run` exited with 0, and the rollout had `desired_count` 0.

**Cause.** An earlier fix kept a version from being reverted while all its workers were away. It did so by letting a rollout
without a usable worker succeed.

**Fix.** Such a rollout keeps running, with its deadline suspended, and the job is `blocked` with the reason. A slot also counts
as waiting for its worker while it still has a task from before a change of `type`, which the random test found in 1 of 3,000 seeds.

At first the deadline was also suspended while excluded workers kept old tasks, so 10 of 12,000 simulator seeds never ended. Such a
rollout fails at its deadline again; `versionThatMatchesOnlyADrainedWorkerIsRevertedWhileOthersKeepTheirTasks` shows it.

**Test.** `SystemRolloutTest.rolloutWaitsWhileAllWorkersAreDrained` failed without the fix. `RandomRolloutTest` had missed the bug,
because it only required that no old task remains. It now drains several workers at once, and requires a healthy new task.
The simulator's `ProgressChecker` demanded the wrong success. It now accepts a running rollout if the job is blocked, and workers match it but none is usable.

**Cost.** `job run` of a system job whose workers are all away exits with 4, not 0.

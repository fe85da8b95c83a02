# L25: a bad system version took one slot more than its limit

**Found by** a reading of the documented limits (by a model). With `max_parallel: 1` or `canary: 1`, two slots were down at once.

**Cause.** Only a second worker tells a bad version from a faulty worker, and the first slot kept failing while it was tried.

**Fix.** From feature level 3 the first slot returns to the stable version, and counts as unavailable until that is healthy or has
failed too. It is updated again once the version is healthy elsewhere and promoted.

**Failed attempt.** At first a slot could return any number of times. In simulator seed 2763 a version was healthy for a moment
after each start, and the rollout never ended. A slot now returns once in a rollout;
`slotReturnsToTheStableVersionOnlyOnceInARollout` shows it.

**No fix is possible for `attempts: 1`.** A command that starts and fails on a broken worker cannot be told from one that did part
of its work. A repeat would break the promise that it runs once. `BatchTest.onlyAttemptThatFailsOnABrokenWorkerIsRepeated` is expected to fail.

**The part that can be prevented.** Such jobs never succeed elsewhere, so they never marked the worker as faulty, and it kept getting them: 13 of 20 consecutive jobs failed on one of two workers.
The only attempt of a batch job with one task now prefers workers whose latest task has not failed. At first larger jobs did too, which was [N585](bug-N585-only-attempts-share-one-worker.md). One of the 20 then fails, and none is repeated.
`FaultyWorkerTest.onlyAttemptAvoidsAWorkerWhoseLatestTaskFailed` failed without that. The broken worker still gets the tasks that fit nowhere else, and a new leader knows no earlier failure.
The cost: after a bad job's failure, a healthy worker is the last choice of these jobs until a task succeeds on it.

**Test.** `SystemRolloutTest.badVersionTakesOneSlotAtATime` failed without the fix. It was not run on real processes.

**Cost.** The revert comes one start of the stable version later.

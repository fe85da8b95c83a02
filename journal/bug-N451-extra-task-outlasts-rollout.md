# N451: a healthy version was reverted while its extra task held the only worker

**Found by** an independent tester of the fixes (a model), on real processes. With `count: 1`, `max_surge: 1` and two workers, the old
task's worker crashed. The rollout failed with "0 of 1 are healthy" while the new version served.

**Cause.** The extra task is stopped once a slot has found no worker for `progress_deadline`. The rollout's deadline has the same
length, and began earlier.

**Fix.** The rollout's deadline does not run while a slot is empty and a healthy extra task of the new version waits for that stop.

**Test.** `LostWorkerSurgeTest.rolloutOutlastsTheExtraTaskThatHoldsTheOnlyWorker` failed without the fix.

**Cost.** If the slot does not fit after that stop either, the rollout fails one `progress_deadline` later than before.

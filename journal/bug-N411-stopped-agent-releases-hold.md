# N411: following the error of `release-hold` ran a slot twice

**Found by** an independent tester (a model) of the fix of [N323](bug-N323-release-hold-beside-unknown-worker.md), before the release.

**Cause.** The error advised stopping the unknown worker, and its report counted for a minute. But a stopped agent leaves its tasks running, so that only removed the evidence.

**Fix.** The report counts for the length of the hold, until the worker has renewed as a member, or `worker remove --force` declares its machine off.

**Test.** `EpochTest.holdIsNotReleasedUntilASilentUnknownWorkerIsDeclaredOff`. The first version's own test asserted the release after a minute.

**Cost.** One more command for each such machine that is off.

# N608: the second move of a stopped job's volume is not adopted without `--worker`

**Found by** an independent tester of the workers (a model). The second `tiller volume adopt ID` says `unchanged`, and the job is then blocked. The fix of N581 caused it.

**Cause.** Without `--worker`, an adopted copy that is not missing is selected first, and a volume becomes missing only when a task tries to start or its worker is removed.

**Fix.** The servers cannot tell the outdated copy of N581 from one that has appeared since the adoption, so they no longer guess. Without `--worker`,
several copies that are not missing give 409, with their workers. That one rule replaces both preferences, for an adopted copy and for an unclaimed one.

**A wrong objection.** N581 rejected the 409 because it would refuse the retry of an adoption that has applied. `Results.acknowledgeRepeat` already gives such
a retry its first result, as it does for secrets and tasks.

**Not chosen.** Recording when each copy appeared needs a field for each volume, and a restored outdated copy would still look new.

**Test.** `VolumeApiTest.secondMoveOfAVolumeNeedsItsWorkerButARetryOfTheFirstDoesNot` replaces the test that was expected to fail.

**Cost.** The first move of a stopped job's volume needs `--worker` too, since its old copy is not yet known to be missing.

# N1717: the repeat of a blocked apply reported success, and pruned

**Found by** a tester (a model), on real processes. The first apply had raised `count` beyond the capacity.

**Cause.** The list of fingerprints called a job done once its rollout had succeeded, and a scaling has no rollout.

**Fix.** The owner's record is `unfinished` until the release has seen the change succeed. Until then it has no fingerprint, and the next apply waits for it. See [the design](release-records.md).

**Cost.** A second write of the owner's record for each change that is not done at once.

**Test.** `ReleaseProgressTest.repeatOfABlockedScalingIsBlockedAndDoesNotPrune` failed without the fix. The tester's reproduction on real processes passes.

# N1726: a revert started canaries, and exited with 0

**Found by** a tester (a model), on real processes. Three of four tasks kept the bad version.

**Cause.** The restored version had left the job's history, so the revert submitted it as a new definition.

**Fix.** That rollout is promoted from its start, unless the job still records that the revision has not passed its canaries.

**Cost.** None.

**Test.** `ReleaseProgressTest.revertToAVersionThatHasLeftTheHistoryHasNoCanaries` failed without the fix. The tester's reproduction on real processes passes.

# N1731: an apply exited with 0 and awaited promotion, although other jobs were not deployed

**Found by** a tester (a model), on real processes. Canaries held the quota that a new job needed.

**Cause.** The status ignored a change that waited for its retry.

**Fix.** The release is `blocked`, with that job's refusal as its detail, and the apply exits with 4. Passing the refused change was rejected: a refusal must stop further changes, and its dependents would overtake it.

**Cost.** The later jobs still wait for the promotion.

**Test.** `ReleaseProgressTest.releaseIsBlockedWhileCanariesHoldTheQuotaOfAnotherChange` failed without the fix. The tester's reproduction now finds `blocked`, and stops there, because it expects `awaiting_promotion` as its precondition.

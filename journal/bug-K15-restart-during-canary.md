# K15: job restart succeeded during a canary

**Found by** an independent check of version 0.2.0 (by a model). Two of three tasks kept the old secret.

**Cause.** The restart was a rollout of the unpromoted version, so it replaced only the canary.

**Fix.** It gets 409 until the job is promoted or reverted, unless the canaries promote themselves; see
[job-versions.md](job-versions.md).

**Test.** `RestartTest.restartIsRefusedWhileACanaryAwaitsPromotion`. It was not run without the fix again.

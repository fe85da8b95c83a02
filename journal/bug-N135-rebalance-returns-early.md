# N135: job rebalance returned at once while canaries awaited promotion

**Found by** an independent tester of the scheduler (a model). It exited with 0 while tasks were still to move.

**Cause.** The CLI tested for waiting canaries before it tested for a crash loop and a rebalance.

**Fix.** It tests for them last. The message of a crash loop still names the command that promotes the canaries.

**Test.** `JobProgressTest.rebalanceIsFollowedWhileCanariesAwaitPromotion` and a case of `phaseFollowsStatusAndGoal` failed without the fix.

**Cost.** A healthy canary of a job whose other slots keep failing gives exit status 1, as documented for any crash-looping job.

# N8: `add-server` made a server of 0.2.0 a voter at feature level 3

**Found by.** An independent tester of the operator's tools (a model), on the unreleased 0.3.0.

**How it showed.** The new voter exited when it applied the log, and the cluster of two lost its quorum.

**Cause.** The leader checked only that its log had caught up.

**Fix.** A joining server's first answer, which gives its incarnation, also gives its feature level. The leader refuses a voter
below the cluster's.

**Test.** `MembershipTest.serverOfAnEarlierFeatureLevelBecomesAVoterOnlyAfterItsUpgrade`.

**Cost.** One new field in a peer message, which 0.2.0 ignores.

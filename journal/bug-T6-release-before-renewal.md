# T6: a test released the hold before the leader had seen a renewal

**Found by** a run of the server's tests on a busy machine: `RecoveryScheduleTest.forcedRecoveryStartsNoSecondCopyAndThenUsesLargerTokens` got no launch.

**Cause** (by reading; the failure was not reproduced). Since N323, `release-hold` is refused until every ready worker has renewed. The test sent the renewal and the release at once, and ignored the release's result.

**Fix.** It sends the release through the API, repeats it after a 409, and fails if it never succeeds. Its assertions are unchanged.

**Cost.** None; only the test changed.

# T5: the test of repeated votes could not fail

**Found by** `bin/check-safeguards` at `873a644`, which CI does not run. Of 82 removed safeguards, no test caught `recovery-confirm-boot`: a candidate must not count a vote as confirmed if its voter restarted in between.

**Cause.** `RecoveryTest.voteRepeatedAfterARestartConfirmsNothing` restarted each voter 3 ms before each request reached it. A starting server now asks its peers for their epoch before it votes,
so the voters ignored all requests but one, and the test ended before any vote was repeated. The product's rule was intact.

**Fix.** The test restarts a voter after each vote instead, and waits until both have voted twice in the same term. It times out if they never do.

**Test.** With the safeguard removed, the new form fails at its last assertion.

**Cost.** None; only the test changed.

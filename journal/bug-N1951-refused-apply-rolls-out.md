# N1951: an apply or revert that was answered `refused` rolled out afterwards

**Found by** a tester (a model), on real processes. Its server lost the quorum after it had forwarded the start.

**Cause.** Every failure, also the start's own 504, led to a search for an earlier attempt's result. That read failed too, and its refusal replaced the 504.

**Fix.** Only a failed check leads to that search. The other callers of `recoverEarlierResult` already did so.

**Cost.** None.

**Test.** `ReleaseOutcomeTest.applyWhoseServerLosesItsQuorumAfterForwardingItHasAnUnknownOutcome` failed without the fix. The tester's reproduction on real processes passes.

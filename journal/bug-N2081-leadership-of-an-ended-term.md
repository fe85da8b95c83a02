# N2081: a server began to lead a term that had ended

**Found by** seed 668 of `MinorityLatencyTest`, once other changes had shifted its history.

**Cause.** A follower whose replica thread was stuck won an election, and was replaced 0.3 s later. When the thread resumed, it took the queued call, and set up a leadership that the next call ended.

**Fix.** The log tells the replica of a leadership only if that still holds when its turn comes.

**Test.** `MinorityLatencyTest.lossyFollowerDoesNotDelayTheElection`, unchanged, failed without the fix. It was not run on real processes.

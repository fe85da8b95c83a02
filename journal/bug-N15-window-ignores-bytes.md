# N15: a burst of large writes over a slow link had unknown outcomes

**Found by** an independent tester of the clients (a model).

**Cause.** The client's send window counted writes, not bytes. About 970 of 1,000 writes of 50 kB had an unknown outcome at 10 Mbit/s.

**Fix.** `SendWindow` also limits the bytes in flight, and adapts that limit to the answers' latency.

**What remains.** The fix turns unknown outcomes into refusals. It does not make the burst succeed: the leader sends each write to every
follower, and a client gives up after 15 s. The tester still saw 83 of 1,000 refused at 50 Mbit/s and 810 at 10 Mbit/s. With five servers whose uplinks
were limited with `tc`, and the fix of [N23](bug-N23-saturated-links.md), 347 and 856 were refused, none had an unknown outcome, and there was no election.
Four copies of the accepted writes fill those uplinks for the length of the run. A refused write has no effect and can be repeated, and no promise names a rate on such links,
so the refusals are correct.

**Test.** `DispatcherTest.bytesInFlightGrowOnlyWhileAnswersArePrompt`.

**Cost.** A burst starts with 256 KiB in flight.

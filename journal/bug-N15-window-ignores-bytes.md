# N15: a burst of large writes over a slow link timed out

**Found by** an independent tester of the clients (a model).

**Cause.** The client's send window counted writes, not bytes. About 970 of 1,000 writes of 50 kB had an unknown outcome at 10 Mbit/s.

**Fix.** `SendWindow` also limits the bytes in flight, and adapts that limit to the answers' latency.

**Test.** `DispatcherTest.bytesInFlightGrowOnlyWhileAnswersArePrompt`.

**Cost.** A burst starts with 256 KiB in flight.

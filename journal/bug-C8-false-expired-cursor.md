# C8: the client reported 410 without asking the server that had the events

**Found by** an independent tester of the clients (a model).

**Cause.** A call counted its 410 answers, not the servers that had given them.

**Fix.** `ServerSearch` tracks the servers that remain, and asks a failed one again until the timeout.

**Test.** `DispatcherTest.concurrentReadsFindTheOnlyServerThatHasTheEvents`. The tester's reproduction on real processes passes.

**Cost.** While a server is unreachable, an expired cursor is reported only at the timeout.

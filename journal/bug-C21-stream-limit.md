# C21: behind a proxy's limit of streams, most writes of a burst timed out

**Found by** an independent tester of the clients (a model).

**Cause.** The transport ignored the peer's limit of concurrent streams.

**Fix.** Further requests wait for a stream.

**Test.** `MockApiTest.requestsBeyondThePeersStreamLimitWaitForAStream`. The tester's reproduction passes, but did so before this fix too, since the client gained its send window.

**Cost.** None.

# C5, W14: an early Ctrl-C left an exec command running

**Found by** an independent tester of the clients (a model).

**Cause.** The CLI installed its shutdown hook only after the first response, which waits for output.

**Fix.** The hook comes first, and waits for the session's id. The first request no longer waits for output.

**Test.** `MockApiTest.signalBeforeTheFirstResponseKillsTheExecCommand`. The tester's reproduction on real processes passes.

**Cost.** One more request for each command.

# C18: `--request-timeout` was exceeded by up to 60 s

**Found by** an independent tester of the clients (a model).

**Cause.** The time that a server may take was added even while no server had the request.

**Fix.** It is added only while a connected server has the request, or for as long as one had it.

**Test.** `DispatcherTest.serverTimeDoesNotExtendTheTimeoutWhileNoServerHasTheRequest`. The tester's reproduction on real processes passes.

**Cost.** None.

# N578: one server's invalid certificate failed a request during an election

**Found by** an independent tester of the clients (a model), by reading. It was shown with the client's real retry logic and simulated servers.

**Cause.** The client gives up early once it has had as many certificate failures as it has servers. While the others answered 503, its retries reached the same invalid certificates again.

**Fix.** It gives up early only while it is connected to no server. That left a gap while the other servers are down: [N597](bug-N597-invalid-certificate-during-restart.md).

**Test.** `DispatcherTest.invalidCertificatesOfAMinorityDoNotFailAWriteDuringAnElection` failed without the fix.

**Cost.** None measured: the check runs only after a certificate failure.

# N597: one invalid certificate ended a request while the other servers restarted

**Found by** an independent tester (a model) of the fix of [N578](bug-N578-one-invalid-certificate-fails-call.md), on real processes.

**Cause.** While no server was connected, repeated failures of one address counted as proof of a wrong CA file.

**Fix.** The client gives up early only after certificate failures of a majority of its addresses.

**Test.** `DispatcherTest.invalidCertificatesOfAMinorityDoNotFailAWriteWhileTheOthersRestart` failed without the fix.

**Cost.** With a wrong CA file and at least half of the servers down, a request lasts until its timeout, and its error may name only a connection failure.

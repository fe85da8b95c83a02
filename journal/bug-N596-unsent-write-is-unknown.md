# N596: with a wrong CA file, a write that was never sent had an unknown outcome

**Found by** an independent tester (a model), on real processes, with one of three servers paused.

**Cause.** When the client gave up for the certificates, it counted an attempt that still waited for its connection as one that may take effect.

**Fix.** It asks the transport whether each remaining attempt has been sent. It cancels them in the same step.

**Test.** `DispatcherTest.writeThatOnlyWaitsForAConnectionIsRefusedWithInvalidCertificates` failed without the fix.

**Cost.** None measured: the check runs once, when such a call fails.

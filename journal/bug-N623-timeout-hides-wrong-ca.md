# N623: a timeout did not name a wrong CA file

**Found by** an independent tester of the fixes (a model), as a regression of the fix of N597.

**Symptom.** With a wrong CA file and one of two addresses down, a write timed out with "General OpenSslEngine problem".

**Cause.** A call gives up early only if most servers' certificates are invalid. The message of a timeout had only the last attempt's outer exception.

**Fix.** It also says to check the CA certificate if any certificate was invalid.

**Test.** `DispatcherTest.failureNamesInvalidCertificatesOfAMinorityIfTheOthersAreDown` failed without the fix. It was not run again on real processes.

**Cost.** None measured; only the message changes. Such a call still waits for its timeout.

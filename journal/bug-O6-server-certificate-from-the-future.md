# O6: a server that had started a year ahead never rejoined

**Found by.** An independent tester of the operator's tools (a model), on version 0.2.0.

**How it showed.** After one start with its clock a year ahead, and a restart with the right time, a server had no quorum.

**Cause.** It had renewed its certificate, which was then not yet valid, and so not due.

**Fix.** Such a certificate is due, unless the CA is not yet valid either. A server checks every 5 s instead of every hour,
because its clock may be corrected while it runs. [O5](bug-O5-worker-certificate-from-the-future.md) backdates new certificates.

**Test.** `CertificateValidityTest.certificateThatIsNotYetValidIsDueUnlessTheCaIsNotValidEither`.

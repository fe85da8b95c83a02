# O5: one server's clock locked out a worker

**Found by.** An independent tester of the operator's tools (a model), on version 0.2.0.

**How it showed.** A server whose clock was 2 days ahead renewed a worker's certificate. Once the clock was corrected, every
server refused the worker, and its task was lost.

**Cause.** A certificate was valid from one day before its issuer's time, and one that was not yet valid was never due for
renewal.

**Fix.** A certificate is valid from a year earlier, or from the start of the CA. A server that is further ahead finds its peers'
certificates expired, so it has no quorum and issues none. A stored certificate that is not yet valid is renewed.

Having the worker reject the certificate by its own clock would lock out a worker whose clock is behind.

**Test.** `CertificateValidityTest.certificateIsValidAlthoughItsIssuerWasMonthsAhead`.

**Cost.** A worker of 0.2.0 renews at the middle of the validity period. Once the CA is a year old, that is at each hourly check.

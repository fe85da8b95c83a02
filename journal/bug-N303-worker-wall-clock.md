# N303: a worker's wrong wall clock ended its leases when the servers restarted

**Found by** an independent tester of the core (a model).

**Symptom.** A worker's clock was set back by two days, or forward by a year. Its open connections kept working. After a rolling restart of the servers it connected to none, and lost its tasks, against LEASE-10.

**Cause.** The worker checked the validity period of each server's certificate by its own clock.

**Fix.** It ignores the start of that period, which protects nothing. It refuses an expired certificate only if that had expired when the worker's own was issued, which is a time from a server's clock.
Ignoring the expiry altogether would trust a leaked server key for ever. Giving PKIX that time as its date would refuse the newer certificates of 0.2.0, which are valid from only a day before their issue.

**Test.** In `WorkerClockTest`, the cases with a clock that is ahead and behind failed without the fix. The tester's script passes on real processes.

**Cost.** A worker accepts a server's expired certificate until its own next renewal, which is at most half a year later. A first enrolment still needs a clock that is not past the server's certificate.

**Second fix.** By reading, a worker whose clock stayed behind by more than half a year renewed too late, and was refused once its own certificate had expired. It now also renews while its clock
shows more than an hour before the certificate's issue. Counting its uptime instead would start again with each restart.
`WorkerSecurityTest.workerWhoseClockIsBehindTheIssueOfItsCertificateRenewsIt` failed without this fix, and a real worker that was 200 days behind renewed only with it. It costs one renewal an hour for such a worker.

# L7: a lease below 10 s can lapse while only a minority is faulty

**Found by** an independent reader of the documents (a model), which admitted the limit. **Open.**

**Reproduction.** With leases of 5 s in place of 10 s, 3 of 8,000 simulator seeds lost a healthy worker's lease. Two leaders in a row that ignore renewals did not show it with 6 workers.
A leader that ignores renewals beside a follower that drops its workers' batches does, with 40 workers; the same faults spare a lease of 10 s.

**Likely cause.** A task with a lease of 5 s gets its stop signal about 3.2 to 4.2 s after the faults begin. Replacing a stalled leader takes over 2 s, and the worker must also leave the faulty follower.

**To try.** Renew on a standby connection as soon as a grant is late. No fix has been attempted.

**Test.** `LeaseLimitsTest.shortestLeaseOutlastsAFaultyMinority`, which is expected to fail.

# L12: an outage that is shorter than the lease can stop tasks

**Found by** an independent reader of the documents (a model), which admitted the limit. **Open.**

**Reproduction.** In the simulator, a loss of the quorum for 19 s stops a task whose lease is 20 s.

**Cause.** The lease counts from the last renewal, up to 2.2 s before the outage. The stop signal precedes its end by up to a tenth, and the next grant needs an election.

**To try.** Add those times to the lease that workers and servers enforce, at the cost of a later replacement. No fix has been attempted.

**Test.** `LeaseLimitsTest.outageShorterThanTheLeaseStopsNoTask`, which is expected to fail.

# N571: the benchmark reported extra slots after an outage as needless

**Found by** a run of `long-lease --scale 0.1` on busy cores, while [L26](bug-L26-unexplained-failures.md) was examined. It reported 181 violations. The fault is the checker's, not the cluster's.

**Cause.** The checker assumed that a worker had renewed at most 3 s before its fault. The servers were still restarting then, so they correctly counted the worker's silence from their own start.

**Fix.** If a fault begins after a loss of the quorum, and at most 4 s after the servers have recovered from it, the silence counts from the end of that loss. Every other case is checked as before.

**Test.** Two cases of `AvailabilityRulesTest.silenceCountsFromAnOutageAfterWhichTheWorkerCouldNotRenew` failed without the fix. The other two show that an earlier start, and a later fault, are still violations.

**Cost.** If a worker did renew between the servers' recovery and such a fault, an extra slot that starts too early is not reported.

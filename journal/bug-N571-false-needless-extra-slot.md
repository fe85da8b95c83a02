# N571: the benchmark reported extra slots after an outage as needless

**Found by** a run of `long-lease --scale 0.1` on busy cores, while [L26](bug-L26-unexplained-failures.md) was examined. It reported 181 violations. The fault is the checker's, not the cluster's.

**Cause.** The checker assumed that a worker had renewed at most 3 s before its fault. The servers were still restarting then, so they correctly counted the worker's silence from their own start.

**Failed attempt.** `0eb166c7` counted the silence from the end of an outage, for faults up to 4 s after it. An independent reviewer (a model) judged that weaker:
it missed an early extra slot of a worker that had renewed in between. It was reverted. A strict rule needs each worker's last renewal, which the history lacked.

**Fix.** The fleet now records, at each fault, when the worker sent its last granted renewal. The silence counts from that time or from the end of a later outage, if that is more than 3 s before the fault. A worker that renewed in between is judged as before.

**Test.** `AvailabilityRulesTest.silenceCountsFromTheLastRenewalOrTheEndOfALaterOutage` has both sides. No run on real processes has reached the case again.

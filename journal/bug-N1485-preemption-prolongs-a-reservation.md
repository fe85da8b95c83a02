# N1485: repeated preemptions prolonged a reservation that could not succeed

**Found by** the simulator's seed 40097267 at 81a306de. A job that fitted on the only usable worker waited for up to 58 s at a time, and the run needed 199 s to settle.

**Cause.** A system job had reserved the worker, and fitted only if a service left it. Such a reservation lasts longer each time, but only while services do leave. A schedule preempted the service every minute,
which counted as leaving, although the service returned each time. [N1020](reservation-ledger.md) was the same for failed health checks.

**Fix.** A preemption does not count. The seed then settles after 80 s.

**Test.** `BlockedJobTest.reservationBehindAPreemptedServiceKeepsNoJobWaitingForLong` failed without the fix. Its first version, which watched the preempted service, passed: that restarts before the next reservation begins.

**Cost.** If preempted services do move away, a reservation behind them still lasts only 10 to 20 s at a time.

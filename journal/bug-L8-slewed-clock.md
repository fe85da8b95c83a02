# L8: a slewed clock could outlast the leases' margin

**Found by** an independent reader of the documents (a model), which admitted the limit.

**How it showed.** A preloaded library slewed the clocks of real processes by 8.3%, as chrony may by default. The lease was 60 s, and the worker's agent was paused.
The task held a file lock, which showed each overlap. Times are seconds after the pause, from single runs.

| Slewed | Before: task ended, replacement started | After |
|---|---|---|
| The server, fast | 59.6, 58.0 | 59.1, 62.2 |
| The worker, slow | 63.6, 61.2 | 58.3, 61.2 |
| The same, with its supervisor paused too | An overlap | None |
| A worker of version 0.2.0, slow | Not run | 63.7, 68.5 |

**Cause.** Servers wait for the lease, 2% and 1 s. They read `CLOCK_MONOTONIC` and workers `CLOCK_BOOTTIME`, and the kernel slews both by up to 10%.

**Fix.**

- Servers attest by `CLOCK_MONOTONIC_RAW`. Workers add the time of suspends to it, which is `CLOCK_BOOTTIME` less `CLOCK_MONOTONIC`. No real suspend was tested.
- That clock has no timers. The supervisor sets its own for half of the remaining time, and the kernel's kill timer for nine tenths, and sets both again each time.
- A supervisor reports the capability `raw_clock`. For the tasks of one that lacks it, the leader waits a ninth longer, also after another incarnation has taken its name.
  The hold after a restore or a forced recovery is always that much longer, because the lost history may have had such workers.

A margin of 18.2% for everyone was rejected: it would delay each replacement by 3.2 s, and by over 4 hours with a lease of a day.
A first version kept the agent on `CLOCK_BOOTTIME`, and the supervisor assumed the worst slew for a grant's age. That shortened the leases of slow grants, and `AgentTest` failed.

**Tests.** `SlewedClockTest`, `SlewedDeadlineTest`, `LeaseExpiryTest.restoreWaitsOutTheLongestLeaseAndNeverReusesATaskId`.

**Cost.** With the default lease, a lost task of an old supervisor is replaced after 24.5 s in place of 21.4 s. The default hold takes 342 s in place of 307 s.
A supervisor that stays paused is killed up to a tenth of its lease earlier. Servers of version 0.2.0 still attest by a slewed clock.

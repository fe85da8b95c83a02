# N890: a few late workers caused probes of the whole fleet, every 2 s

**Found by** an independent tester (a model), with a temporary counter in `WorkerProbes`, in [runs at full size](fault-fixes-at-full-size.md).

**Cause.** Marks in three racks made every gateway probe the whole datacenter. Three is a large share of the 100 workers with which that was tested, and noise among 17,000.
The burst made more workers late, whose marks started the next one. Each answer also goes to the leader.

In one wave of `large-fleet`, 150,000 probes within 2 s had 3,300 timeouts, and a second round followed; those seconds held the run's slowest start, 1,249 ms.
In one setup, where three hosts of workers lacked a third to a half of their vCPUs, there were 8.1 million probes and 900,000 timeouts, up to 5,000 workers were marked at once, and **one worker's lease expired, with 24 tasks**.
That the probes caused the expiry is not shown. They did add to the load of hosts that had a tenth of their time idle.

| Option | Verdict |
|---|---|
| Probe 16 workers for each mark, and repeat | Three more rounds of about 130 ms before a lost datacenter of 17,000 is known. Not built |
| **A sample of 64 to 128 first, and the rest if an eighth of it is marked** | One more round, and none below 128 workers. A hash of the id selects it, so that all gateways probe the same workers and can refute each other |
| Only the sample | With a fifth of the workers overloaded, the sample is right every 2 s, and racks are probed too. The simulator sent 11,040 probes over 1,728 healthy connections in 13 s |
| Also a limit of two probes for each connection in 60 s | Built and run. The setup of `mixed-wave` used it up, and a real loss 25 s later was found by overdue renewals only: new tasks went to lost workers for 2.9 s, against 0.7 |
| **The same limit in 15 s** | About the rate of the workers' renewals. That loss was then avoided after 1.1 s. Overload disables these probes for at most 15 s; those for launches and renewals go on |

**Tests.** In `SilentWorkerTest`, three silent workers caused probes of all 256 of their datacenter before, and of 93 after. My first bound was a third, from an expected 64; that seed's sample has 91 members,
so the bound is now the documented 128. The test of repeatedly late workers fails without the limit.

**Results**, one run each. `large-fleet` sent 47,000 probes instead of 2.4 and 8.5 million, and its slowest start took 196 ms instead of 1,249. The sample alone did that: the limit was not reached.
The setup of `mixed-wave`, which starts tasks on all workers at once, still causes 60,000 to 70,000, instead of 100,000 to 195,000. The price is the extra round: 93 new tasks went to lost workers instead of 64, and 362 without probes.

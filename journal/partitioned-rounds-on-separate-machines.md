# Partitioned rounds on separate machines

**Question.** One 32-core machine is nearly full at 3,400 changes a second, because the simulated workers and five servers share it. So it cannot show what partitioned rounds gain.
On servers of 8 vCPUs each: where does `mixed-wave` saturate now, against 0.3.0, and which thread is the limit?

## Method

`mixed-wave --rate 4 --duration 20` (8,000 changes a second offered) on eleven shared virtual machines of 8 vCPUs: five servers with their trained cache, a replayer and five fleet hosts. The round trip was 2 to 4 ms.
The machines stayed the same, but the leader did not, and the hosts withheld 0 to 50% of a machine's CPU. Each row is **one run**, in this order. The builds differ, so this is no controlled comparison of them.

| Servers | Changes/s | Leader's withheld CPU | Violations | Remark |
|---|---|---|---|---|
| `def6ef9b` | 5,580 | 6% | 0 | The first leader, with 43% withheld, was rightly replaced |
| The same, with a heap of 10 GiB and raised priorities for the threads of a round; 10,000/s offered | 5,398 | 17% | 0 | Collection fell from 0.7 to 0.13 cores. The leader's thread still waited for a CPU 22% of the time |
| **0.3.0** | **3,092** | Not recorded | 0 | 3,165 on other machines [earlier](where-the-time-goes.md) |
| `bdd67e25` | 4,747 | 5% | 0 | Two followers had almost no workers, and the leader had many |
| `f106799e`, with N1100's fix | 5,749 | 0% | 22 | Healthy tasks stopped; the only run with [start leases](start-deadline.md#off-by-default) in its workers |
| **`de444208`'s code** | **6,420** | 2% | 0 | 15,800 placements a second. One follower, with 35% withheld, served nothing |

The target of 9,000 is missed.

**At the user's rate the new build was slower**, in one run each of 2,000 changes a second: a start took p50 52 ms, p99 200 and max 440, against 32, 115 and 265 on 0.3.0.
The round trip was 4.4 against 3.1 ms, so the hosts explain part of it. A change now also always passes from a follower to the leader and back. The pair was not repeated.

## Where the time goes

The last run, from `/proc/stat` and each thread's `schedstat` over 18 s. A pair is cores running / cores waiting for a CPU.

| | The leader | The three serving followers | 0.3.0's leader at 3,165/s |
|---|---|---|---|
| vCPUs, %: user, kernel and tunnel, idle, withheld | 52, 18, 28, 2 | 43 to 49, 18 to 19, 25, 7 to 14 | 39, 21, 33, 8 |
| Replica thread | **0.57 / 0.26** | 0.31 / 0.29 | 0.78 / 0.17 |
| Its cost for a change | 89 µs | 48 µs | 246 µs |
| Seven partition threads | 0.88 / **1.40** | 0.45 / 1.1 | |
| Workers' I/O | 0.91 / 0.39 | 1.07 / 0.41 | 1.41 with HTTP, peers and gateway |
| HTTP | Under 0.05 | 0.60 / 0.36 | |
| Garbage collection | 0.77 / 0.12 | 0.72 / 0.22 | |
| Encoder; peers' I/O | 0.30; 0.20 | 0.09; 0.14 | |

The limit is 1.25 s of the 25 s that the changes took: 160,000 changes at 8 µs. Phases and tails were not recorded this time.

## What it says

- **The leader's thread is still the limit, but it now waits for a CPU almost a third of its time**, on a machine that is 28% idle. A round wakes seven threads at once on 8 vCPUs that are 70% busy, and the barrier waits for the last.
  Raising priorities did not show a gain, in one run with a worse host. Fewer partition threads have not been tried.
- **The leader still spends 0.9 cores on workers.** It has handed over its clients, but under overload it serves about as many workers as a follower. Removing that would free more CPU than the partitions use.
- **The heap is too small for this rate.** Concurrent marking runs all the time in 4 GiB. A heap that is sized from the machine would free 0.6 cores on every server.
- **Placement is the largest serial part.** In the second run the leader spent 24.6 s in partitioned rounds, 13.8 s in serial placement steps and 6.8 s in serial passes, including the setup.

## What failed

The Flight Recorder profile of the leader was started by a timer, and covered a slow setup instead of the wave.

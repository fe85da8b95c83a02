# Large fleets on separate machines

**Question.** One machine is saturated by each of these loads. Do 50,000 workers run with default settings and a power loss, what limits `target-wave`, and how does this version compare with 0.3.0?

Servers and the replayer had 8 vCPUs, and ten fleet hosts 6. All are shared virtual machines, whose hosts withheld 0 to 59% of the CPU. Times are in ms.

## `large-fleet`

Ten servers without the trained cache, before snapshots became incremental. Each row is one run on other machines.

| Build | Fault | p50, p99, max | Healthy tasks stopped | Remark |
|---|---|---|---|---|
| `393d576c`, with five fleet hosts and [several collectors](heap-size.md) | None | 18, 69, 254 | **20,743**, in the setup | Two fleet hosts with 10,000 workers each were starved. Their workers lost all connections, and ran out of open files while they retried. I attribute it to the hosts, without proof |
| With the first changes to the heap and to standbys | The leader's power | 27, 857, 3,088 | 0 | Six servers were at their limit of connections. Serving after 10.2 s |
| With [spread standbys](cost-of-workers.md#the-join) | The same | **18, 165, 878** | 0 | 14,700 to 15,200 connections on each server. Detection 168, election 38, first decision 56, backlog 72. Serving after 7.9 s. Two unrequested elections in the setup, and one exclusion |

## `target-wave`

Five servers. Both runs saturated, so the target is missed by a factor of three.

| Build | Changes, starts a second | Remark |
|---|---|---|
| The second above, 30 s | 2,611; 8,927 | 10 to 41% withheld. 8 failed requests, not analysed. **Four `budget_exceeded`**: each task had run for 5.2 to 5.7 s, as in [the earlier case of delayed reports](parallel-rounds-under-faults.md); not traced |
| `57f343c0`, 40 s, trained, with the leader's power loss | 3,307; 12,085 | No violation. The failover's backlog took 2.0 s. That build's readiness probe failed (N1320), so the client never returned to a server that it had avoided |

## Against 0.3.0

`mixed-wave`, trained, in this order on the same machines. All runs used the new workers and client. New is `b1ec74c9`.

| Servers | Load | Result | Leader's withheld CPU |
|---|---|---|---|
| 0.3.0 | Saturated | 3,044/s | 10% |
| `57f343c0`, with N1320 | Saturated | 5,567/s | 8% |
| 0.3.0 | Saturated | 3,751/s | 1% |
| `57f343c0`, with N1320 | Saturated | 5,080/s | 2% |
| 0.3.0 | 2,000/s | 43, 197, 790 | 3% |
| New | Saturated | 4,758/s, with an election | 2 to 5% |
| New | 2,000/s | 29, 162, 607 | 0% |
| 0.3.0 | Saturated | 3,962/s | 3% |
| New | Saturated | 6,124/s | 1% |
| 0.3.0 | 2,000/s | 20, 87, 291, with an election | 0% |
| New | 2,000/s | 30, 126, 340 | 11% |
| New | Saturated | 5,781/s | 6% |
| 0.3.0 | 2,000/s | 34, 269, 427 | 4% |
| New | 2,000/s | 33, 153, 436 | 19% |

The median rate is 1.54 times that of 0.3.0. The latencies do not differ beyond their spread. With five more non-voters, an untrained earlier build reached 6,914 a second over 45 s, in one run.

## Where the time goes

Cores running / cores waiting for a CPU, from `schedstat`, in one run each. Followers that had no workers are left out.

| | 2,000/s: leader | Followers | 6,124/s: leader | Followers | `target-wave`: leader |
|---|---|---|---|---|---|
| Idle vCPUs, % | 61 | 34 to 52 | 31 | 32 to 38 | 27 |
| Replica thread | 0.68 / 0.03 | 0.36 to 0.47 | 0.56 / 0.23 | 0.44 to 0.51 | 0.55 / 0.29 |
| Partition threads | 0.02 | Below 0.02 | 0.85 / 1.27 | 0.10 to 0.14 | 0.81 / 1.32 |
| Workers' I/O | 0.30 | 0.28 to 0.56 | 0.74 | 0.79 to 0.94 | 0.94 |
| Peers' I/O; encoder | 0.38; 0.10 | 0.19 to 0.25; 0.02 | 0.20; 0.28 | 0.11 to 0.13 | 0.18; 0.22 |
| HTTP | Below 0.02 | 0.24 to 0.48 | Below 0.10 | 0.40 to 0.51 | 0.30 |
| Garbage collection | 0.04 | 0.04 to 0.27 | 0.76 | 0.91 to 1.14 | 0.53 |

At the user's rate the leader decides almost everything on one thread, which is 68% busy, with 870 entries a second. At saturation its thread still waits for a CPU a quarter of the time, on a machine that is a third idle.

## Reads

[The times](../docs/performance.md#large-fleets) are those of scans of all jobs or tasks. The worst repeated one was the web UI's list of blocked jobs, which counted every job's tasks: 0.9 to 1.1 s at 1.5 million tasks. It no longer does, and took 0.4 s at 1.1 million.
A scrape still visits every task twice, for unknown tasks and for the leases' headroom.

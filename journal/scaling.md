# 50,000 workers, and 30 minutes

## `large-fleet`

The target is a p99 of 50 ms with a leader kill. Every run had 0 violations and lost no lease.

| Commit | Machine | p50, ms | p99 | Max | Serving after, s |
|---|---|---|---|---|---|
| e1b8ca1 | Otherwise idle | | 2,405 | 6,770 | 25 |
| 948972e | About 7 vCPUs taken by other programs | 35,546 | 65,101 | 80,781 | 84 |
| e877f05 | Little other work | 58 | 1,518 | 5,537 | 22.7 |
| f2f84ef | 144 s of steal time | 29 | 4,433 | 8,237 | 28.6 |
| 55ea792 | 93 s of steal time | 22 | 540 | 2,848 | 27.5 |

The measured limit is the machine. In the run of e877f05 ten servers used 16.9 cores and the simulated workers and load 9.1, on average. The
median was 35 to 154 ms even before the kill, and 15 ms in the best seconds. Every server applies the whole log, with 25,000
renewals a second (a quarter of apply), and writes its own snapshot (3.7 s). In the second run's profile, snapshots and the scrubber took
up to a quarter of a server's CPU, and handshakes another.

Fewer servers save that, and were tried: with eight, the setup collapsed. The workers' own retries raised the connections from 100,000 to
143,000, which is a fault of the product, and presumably past a limit of the kernel for one source address.
[gateway-failover.md](gateway-failover.md) has the three changes. The shorter accept queue and the return to ten servers were measured only
together. The shorter accept queue probably has a price:
`reconnect-storm`'s maximum went from 2.7 to 6.0 s, in single runs on different days.

From 1,000 to 50,000 workers, heap and CPU grow less than the fleet, and the snapshot's time about as much (0.05, 0.44, 1.4 and 3.7 s).
The restart grows faster only at the last point, where the machine has no idle core. The outage at the kill grows too (max 133, 201
and 944 ms up to 20,000 workers), and an outage above 0.6 s is 1% of the run, so it sets the p99. A new leader visits every job and
worker before it decides, which is the likely cause. Doing that in steps was not built, because it could place a job of low priority before a
blocked one of high priority is known.

## `soak`

At full size (e877f05): 3.78 million changes, 14.2 million placements, 0 violations. The heap shrank by 4% and the disk grew by 9%. The
typical p99 of a second grew by 29% from the second third to the last, which misses the limit of 20%. Medians for each 150 s:

| From second | 0 | 150 | 300 | 450 | 600 | 750 | 900 | 1,050 | 1,200 | 1,350 | 1,500 | 1,650 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Start p99, ms | 31 | 24 | 17 | 19 | 19 | 19 | 19 | 32 | 31 | 31 | 27 | 24 |
| The load generator's own delay, p99, ms | 0.9 | 0.8 | 0.5 | 0.6 | 0.6 | 0.7 | 0.7 | 1.5 | 1.4 | 1.1 | 1.0 | 0.8 |

The p99 follows the generator's delay, which the servers do not affect, and falls again at the end; the host took 989 CPU-seconds from the
run. That suggests the host and not a trend, and at 55ea792 the p99 did not grow (−0.2%).

One server's RSS peaked at 3,990 MiB with at most 426 MiB live at the end. [garbage-collector.md](garbage-collector.md#the-heap-only-grew)
has the cause and the fix.

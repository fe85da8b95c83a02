# The entry interval, and the release runs on separate machines

**Questions.** One machine is saturated by these loads, so only separate machines can answer them.

1. Do a longer entry interval, fewer partition threads or larger rounds raise the saturation rate of five 8-vCPU servers, without a worse median at low load? Why is a change of `target-wave` so much slower than one of `mixed-wave`?
2. How does the release compare with 0.3.0, at saturation and with the leader's power loss?
3. Why did healthy tasks stop in one run with repeated power losses and in one of `large-fleet`, and why did one `target-wave` report `budget_exceeded`?

**No change of speed was kept.** The one that gained at saturation made the tail worse at the user's rate. The runs found [N1420](bug-N1420-quota-usage-after-merged-writes.md), which is fixed, and [N1421](bug-N1421-late-reports-under-overload.md), which is open.

## Method

Two sets of five servers, a replayer and five fleet hosts; `large-fleet` used both. All are shared virtual machines of 8 vCPUs and 32 GiB, with round trips of 1.5 to 6 ms, and up to 24 when a replayer or a fleet host was starved.
Each server trained its cache. Steal is the share of a machine's CPU that its host withheld during the wave. Times are in ms unless they have a unit.

The experiments used `ccec5f2d` with temporary switches, which changed by the wall clock every 1 to 3 s on all servers, so that the variants of one run met the same hosts.
Most five-server clusters were created by 0.3.0's `cluster init`, so that both versions could use the same fleet processes.

## The entry interval

One `mixed-wave` of 88 s at 2,000 changes a second, with seven periods of each variant. The latency is that of a submission's first task. The leader's steal was 13%.

| Variant | p50 | Lowest and highest p50 of a period | The leader's busy cores |
|---|---|---|---|
| **1 ms** | 24.4 | 21, 36 | 2.8 |
| 2 ms | 22.1 | 18, 40 | 2.6 |
| 3 ms | 22.9 | 16, 31 | 2.4 |
| 1 ms, and at most two partial entries in flight instead of eight | 25.9 | 18, 34 | 2.5 |
| 0.8 ms for each entry in flight | 27.9 | 18, 38 | 2.8 |
| 2 ms, and partitioned rounds from half the size | 26.5 | 20, 45 | 2.7 |

The medians do not differ beyond their spread, and the followers' cores stayed within 0.3. On loopback, 2.5 ms [costs 2 ms of the median](batching.md).
The interval cannot raise the saturation rate: a saturated leader proposed 135 entries a second.

## Threads and rounds

Changes a second in two saturated runs. The first had five periods of 3 s for each variant, and the second 19 of 1 s.

| Variant | First run: mean, range | Second run |
|---|---|---|
| **As it is** | 5,636; 3,709 to 7,052 | 5,594 |
| Rounds of four times the size | 6,129; 2,411 to 8,087 | |
| Three threads instead of eight | 6,810; 5,993 to 8,136 | |
| The caller spins for up to 3 ms at the barrier | 7,177; 5,566 to 8,252 | 5,640 |
| Spinning, with the larger rounds | 7,676; 5,873 to 8,522 | 6,113, with 8% fewer starts |
| Spinning, and three threads that spin for 1 ms after their work | 6,382; 3,083 to 9,004 | |

Spinning looked like a gain of a quarter, and the second run showed none. Three threads were not repeated. The rate varies more from second to second than between variants.

## What limits the rate

**Garbage collection causes the slow seconds.** Between its mixed phases the cluster took 7,000 to 9,000 changes a second. While the leader or two followers were in one, it took 3,000 to 5,000.
Followers miss the goal of 30 ms for a pause, so G1 shrinks their young generation to about 220 MiB. They then promote 130 to 150 MiB a second, are paused 7 to 10% of the time, and mark every 15 to 30 s.

`-XX:G1NewSizePercent=20 -XX:MaxTenuringThreshold=1` on all servers, against the default. Semicolons separate pairs of runs with the same seed.

| | Default | The larger young generation, with one survivor age |
|---|---|---|
| Saturation, changes a second | About 6,500; 5,906; 7,044; 5,072 | About 6,500; 7,762; 7,945; 6,093 |
| The leader's steal in those runs, % | 8; not read; 1; 19 | 8; 2; 0; 4 |
| Promotion, MiB a second | 81 to 153 | 21 to 46 |
| A follower's median young pause | 24 to 27 | 27 to 64 |
| RSS, GiB | 5.8 to 9.3 | 4.4 to 5.8 |
| 2,000 changes a second: p50, p99, max | 18, 75, 196; 16, 94, 285 | 19, 94, 501; 25, 116, 460 |

The first pair is read from the progress lines, because its time ended during the checks. So it gains 0 to 31% at saturation, in part through the hosts.
**It is not the default**, because the tail at the user's rate is worse. With less promotion the heap stays smaller, so a wave has more mixed pauses, and its remarks are longer. The JVM cannot change these flags while it runs.
A floor of 12% without the survivor age halved one follower's promotion, in one run; its latency was not measured.

The leader's profile is still flat. Its own partitions take 31% of its thread, the join 13, the deferred calls 16 and assigning the steps 5.
It also held 1,600 to 4,200 of the 8,000 primaries (N1160). I left that, because the followers were no less busy than the leader.

**`target-wave` has no bottleneck of its own.** In one profiled run without a fault (2,678 changes a second, with 22% steal on the leader), the profile had the same shape, with 5% more for deleting finished jobs and 3% more for offers of freed capacity.

| | `mixed-wave` | `target-wave` |
|---|---|---|
| Starts for a change | 2.5 | 3.6 |
| Steps in partitions for a change | 5.1 | 6.0 |
| The leader's thread, µs for a change; for a start | 83; 33 | 175; 49 |
| A partitioned round | 5.8 | 11.5 |
| The leader's median mixed pause | 49 | 120 |

So a change has 1.4 times the starts, and a start costs 1.5 times as much. The latter is probably the cache misses of a state of four times the size, and the host.

## The release against 0.3.0

`c1afe3f7` and `5d4f8d9b` ran alternately with default settings, both with the new workers and client. No run had a violation or a failed request.

| `mixed-wave --rate 5 --duration 15` | Changes a second | Steal: the leader | The worst follower |
|---|---|---|---|
| 0.3.0 | 3,761; 3,793; 3,870 | 1; 1; 1 | 26; 40; 13 |
| 0.4.0 | 6,814; 6,286; 5,970 | 0; 2; 14 | 62; 28; 20 |

The target of 9,000 is missed. In the first two pairs, followers were excluded at times under both versions.

For the next table the leader was cut off and lost power 10 s into `mixed-wave --duration 40`, and started again 11 s later.

| | p50, p99, max | The failover's backlog | Serving after, s | The worst server's steal |
|---|---|---|---|---|
| 0.3.0 | 25, 708, 1,171; 34, 1,126, 4,672; 44, 1,305, 4,993 | 309; 511; 645 | 11.3; 11.2; 10.3 | 1; 8; 12 |
| 0.4.0 | 17, 292, 739; 27, 609, 1,172; 28, 281, 938 | 186; 423; 180 | 8.6; 6.4; 5.5 | 7; 41; 13 |

The targets of 250 ms and 3 s are missed.

## `site-loss`

The replayer cut off the workers, and the network the leader and a follower, up to 0.3 s apart. No run had a violation, and each misses all three targets.

| Build | Earlier changes: p99, max | Later changes | Lost tasks; they ran again after | `worker_faulted` | The worst survivor's steal |
|---|---|---|---|---|---|
| `ccec5f2d` | 1,239, 26,596 | 1,270, 18,272 | 81,441; 26.9 s | 21,340 | 40 |
| `c1afe3f7`, with the servers cut off slightly first | 11,130, 27,769 | 1,469, 25,031 | 81,131; 28.0 s | 23,097 | 18 |
| `c1afe3f7` | 1,750, 27,985 | 1,074, 27,067 | 81,577; 28.6 s | 22,708 | 16 |

I traced four of the slowest later changes. Each job had been changed 0.1 to 0.8 s after the loss, and that change's task never started. That is [the window that deferred leases leave](deferred-leases.md#what-remains), and the slot's next change waits for the same lease.
In the second run the last workers were cut off 80 ms before the election ended, so the new leader had probably just heard their datacenter, and deferred no lease.

## Three power losses of all servers

Under `mixed-wave --duration 80`, the five servers lost power 0.8 s apart and started again together, three times in 64 s.

| Build | From the first loss until a majority served, s | A server's start until it served, s | Healthy tasks stopped | `budget_exceeded` |
|---|---|---|---|---|
| `ccec5f2d` | About 13; 12; 16 | 7.1 to 12.5, and 16 to 18 with 45% steal | 3,921 on 98 workers, in all three outages | 4 |
| `c1afe3f7` | About 11; 12; 11 | 6.0 to 8.5, and once 12.9 | 4,446 on 115 workers, all in the second | 1 |

**This is [the documented limit](../docs/job-file.md#leases)**: the default lease survives an outage of 10 s, and usually 13. Once the servers served, the fleet's handshakes and first grants took 3 to 7 s more, where that page allows 4. The workers that came last lost their leases.
The earlier run that stopped 159,844 tasks left no records. A few seconds more would do that, but it is not proven. No write was lost, and changes waited up to 58 s: after each restart the cold servers took under 1,000 changes a second for 5 to 15 s.

**The four `budget_exceeded` are the checker's.** The job's update was acknowledged 0.2 s after its tasks had started. The leader replaced them at once, as it does tasks that are not yet healthy, and their gateway lost power before it sent the orders.
They arrived 10 s later, and the checker, which knows no external fault, took the tasks for healthy after 5 s. The one in the second run also spans an outage, and was not traced.

## `large-fleet`

Ten servers and eleven fleet hosts, with the leader's power loss.

| Build | p50, p99, max | Healthy tasks stopped | Leases; all standbys after, s | Serving after, s | Worst steal: a server; a fleet host |
|---|---|---|---|---|---|
| `ccec5f2d`, 45 s | 16, 423, 1,924 | **1,856**, in the setup | 45; 105 | 8.3 | 13; 52 to 59 in the setup |
| `c1afe3f7`, 60 s | 13, 316, 1,346 | 0 | 30; 87 | 7.8 | 36; 25 |

**A starved fleet host stopped those tasks.** All 125 workers that lost a lease were on the one host with over 50% steal. Its threads ran for two cores and waited for four, and it logged 10,022 late grants, and three times ran out of open files.
The other ten hosts used the same servers, and logged no late grant. That is what the earlier run with 20,743 showed too. With that host replaced, nothing stopped.

The second run misses the targets for p99, the maximum, the restart and the join. Its longest pause for garbage collection was 178 ms. Four servers left service at the failover to catch up with the log.

## `target-wave`

`c1afe3f7` for 40 s, with the leader's power loss after 11 s.

| Changes, starts a second | The longest start | The failover's backlog | Serving after | The new leader's steal | Violations |
|---|---|---|---|---|---|
| 2,324; 8,455 | 133 s | 2.6 s | 10.2 s | 24 | None; 13 requests took over 15 s or failed |
| 3,378; 11,788 | 81 s | 2.2 s | 12.1 s | 1 | **35 `budget_exceeded`, 1 `needless_extra_slot`** |

The target of 10,000 is missed. The first run took 4,700 changes a second until the fault, and then 200 to 1,100 for 10 s, while compilers and handshakes took 2.4 cores of the new leader.
The second also had a transfer of leadership at its start. Two followers had 19 and 30% steal, and the longest pause for garbage collection was 622 ms. [N1421](bug-N1421-late-reports-under-overload.md) explains its violations.

# The garbage collector

The present limit of the heap, its growth and the pause goal are in [heap-size.md](heap-size.md).

## Problem

A follower allocates about 100 MB/s under the wave, mostly path copies of the immutable state. A pause
on the leader delays every start, and one on a follower a fifth of them. The limits are 2 GiB RSS and
1 CPU-second per 1,000 placements.

## Options

One run each, full size, 20 to 40 s of a wave on an otherwise idle 32-vCPU machine. "Steady p99" is the
usual range of the per-second p99 after the fifth second. The entry interval (see batching.md) also
differs, so compare rows that share it.

| Collector | Entry interval, ms | Pauses, ms | Steady p99, ms | CPU-s per 1,000 | RSS, MiB | Live heap, MiB |
|---|---|---|---|---|---|---|
| ZGC | none | | 12 to 26 | 1.76 | 2,250 | 352 |
| G1, pause goal 10 ms, pre-touched | none | | 10 to 22 | 1.55 | 4,446 | 233 |
| ZGC, soft maximum 1,200 MiB | 1.5 | | 16 to 26 | 1.47 | 2,116 | 360 |
| G1, young 160 MiB | 1.5 | 9 to 13 | 15 to 39 | 1.25 | 2,240 | 233 |
| The same, fixed heap of 1,400 MiB | 1.5 | 9 to 17 | 17 to 46 | 1.26 | 1,994 | 236 |
| G1, young 64 MiB, no survivor ages, 8 threads, fixed heap | 2.5 | 4 to 9 | 20 to 38 | 1.14 | 1,996 | 233 |
| The same, growing heap, serialized change log (three runs) | 1.0 | 5 to 10; 10 to 22 in one run | 12 to 27; 19 to 40 in that run | 1.26 to 1.36 | 1,598 to 1,919 | 231 to 262 |

## Choice

G1 with a small young generation. I expected ZGC to win the tail, and it did not: its p99 was no better,
because without compressed pointers the state is half as large again, the code is bound by cache
misses, and its heap is shared memory, which gets no huge pages by default. The leader's thread was 54%
busy instead of 40%, and that raises the median, which the hot jobs' queues multiply.

What did not work with G1:

- A pause goal alone. The heap grew to several GiB, since G1 expands whenever collection takes more
  than a share of the time that it scales down while the heap is far below its maximum. A low
  `GCTimeRatio` and a maximum of 4 GiB instead of 8 keep that threshold high.
- A young generation of 160 MiB. About 20 MiB survived each collection. Part of it was the change log,
  which kept parsed entries; it keeps their bytes now.

The run with pauses of 10 to 22 ms was the one whose heap had grown to 2.5 GiB. Promotion into pages
that were never touched is the likely cause, not confirmed.

The cost of the choice shows at saturation: at 10,000 changes a second the pauses were 21 to 33 ms and
came several times a second.

## A second look

With the trained cache, 30 s of a wave, one run each. The host took CPU away in most of these runs, so the
latencies rank nothing; the CPU figures are steadier.

| Collector | Start p50, p99, ms | CPU-s per 1,000 | RSS, MiB | vCPU wait, s |
|---|---|---|---|---|
| G1, young 64 MiB | 9.4, 84 | 1.30 | 1,225 | 117 |
| Generational Shenandoah | 8.2, 62 | 1.56 | 1,777 | 118 |
| G1, young 32 MiB | 6.0, 30 | 1.28 | 1,108 | 20 |
| G1, young 128 MiB | 4.9, 27 | 1.13 | 1,035 | 1 |

Shenandoah costs a fifth more CPU. Two alternating pairs of 64 and 128 MiB on a busy host showed no
difference in latency or CPU, and 110 to 140 MiB less RSS with 128. The default is now 96 MiB, which lies
between the measured sizes and was not compared with them.

An allocation profile found two avoidable sources, which were removed without a separate measurement of
the gain. The web UI's latency chart parsed every entry a second time on every server (12% of all
allocation). And an update in place copied each slot's usage on its worker although only the task id
changes (most of the 18% that `int[]` took on the leader's thread).

## The heap only grew

In `soak` one server's RSS reached 3,990 MiB with 426 MiB of live heap. A 170 s wave with nine server faults, and
the collector's log, showed a ratchet:

1. A server that catches up collects ten times a second. G1 takes that share of time as a reason to expand, by 135 MiB a step.
2. Adaptive marking starts when the heap is about 85% full, whatever its size, so the larger heap fills with garbage.
3. G1 shrinks the heap only at the end of marking, and only if 70% is free. The garbage still counts as used then.

So each fault raised the RSS for good. The first collections into new pages also took 40 to 60 ms instead of 6.

| One run each, the same trace | Largest heap, MiB | RSS, MiB | CPU-s per 1,000 |
|---|---|---|---|
| Default steps (`G1ExpandByPercentOfAvailable=20`) | 1,836 | 2,128 | 1.34 |
| `G1ExpandByPercentOfAvailable=3` | 1,218 | 1,577 | 1.36 |

We committed the smaller steps (f2f84ef), and that was the wrong cause. In the next `soak` the RSS still rose by 150 MiB a minute, with or
without a fault, to 3,335 MiB after 15 minutes. The log's `Remark` lines show why: G1 marks at 85%, and `MinHeapFreeRatio=20` then grows any heap
that is over 80% used, garbage included. So every cycle adds up to 8%, and any server that runs long enough reaches `-Xmx`. The 60 s scenarios
have too few cycles to show it. The small steps also let the heap run full in a burst, with pauses of up to 200 ms on a busy host, so they are gone again.

| Option | Why not |
|---|---|
| `MinHeapFreeRatio` below 15 | The heap would not follow the live data either, and a growing cluster would mark without a break. Reasoned, not run. |
| A fixed marking threshold | The same: below the growth threshold it has a range of constant marking, and above it the ratchet. Reasoned, not run. |
| A lower `-Xmx` | 50,000 workers need it. |

`HeapGrowthLimit` sets the ratio to 0 once the collector has not marked for 30 s, and restores it after each cycle. So the heap grows until
marking is that rare, and no further. Bursts can still grow it.

In the `soak` of 55ea792 the largest RSS stayed at about 2,030 MiB from the fourth minute to the twelfth, and later faults took it to 2,420.

Removing the smaller steps may have been a mistake on some hosts. On the shared host, the default steps grew the heap during setup, and `fleet-start` took
7.4 to 8.2 s with an RSS of 1,500 to 1,600 MiB; f2f84ef had taken 5.1 s with 874 MiB there, an hour and a half earlier. Back to back, one run each, beside a build:

| `fleet-start` | Max, s | RSS, MiB |
|---|---|---|
| 1c4bd55, before either change | 8.0 | 1,568 |
| 55ea792 with `G1ExpandByPercentOfAvailable=3` | 6.2 | 1,047 |
| 55ea792 | 6.6 | 1,142 |

So it is no regression against 1c4bd55, and the runs are too few to rank the two settings. On an idle host the default steps gave 5.1 to 5.5 s and the small
ones 4.7 to 5.1 s. A step size in between, tested with `quorum-loss` and `large-fleet` too, is the next experiment.

## A young generation that grows with the heap

The runs of this section had 24 cores of a virtual machine whose other eight ran builds, and whose host withheld 2 to 9% of the CPU. They are single runs, and rank only large differences.

Two causes made pauses long. In the wave, a young collection took 5 to 9 ms, but 25 to 40 when it copied into pages that had never been touched.
In `mixed-wave`, G1 marked every five seconds, and its mixed collections took 41 to 81 ms at the median. Each scans the cards that point into its regions, and in a persistent trie those are everywhere.

| Servers' heap | Fleets' soft limit | Workload | Start p50, p99, ms |
|---|---|---|---|
| Young 96 MiB | 2 GiB | 2,000 changes/s of the wave | 6.2, 29 |
| Young 800 MiB of 2 GiB | | | 5.7, 43; pauses of 55 to 110 |
| The same, pre-touched | | | 5.6, 18.8; pauses of about 15 |
| Young 96 MiB | 2 GiB | `mixed-wave` | 140, 575 |
| The same in 2.4 GiB, pre-touched, with a pause goal of 8 ms and 64 mixed collections | 5 GiB | | 177, 3,267; mixed pauses still took 52 to 71 |
| Generational Shenandoah, pre-touched, without the trained cache | 6 GiB | | 76, 551; RSS 4.6 GiB |
| Young 768 MiB of 2.5 GiB, pre-touched | 8 GiB | | 20, 136 |

A young generation of 96 MiB promoted about 22 MiB, and one of 560 about 75. So the larger one pauses a sixth as often, and fills the old generation little more than half as fast.
The rows of `mixed-wave` do not separate that gain from the fleets', whose collectors had taken 3.6 cores, and now took 0.8.

| Way to get such a heap | Verdict |
|---|---|
| `-Xms2500m` | Fails with a user's smaller `-Xmx`, and a small cluster would take the memory too |
| `-XX:+AlwaysPreTouch` | Adds 0.7 to 2.1 s to a start, and touches later growth inside a pause |
| **`HeapSizer` raises `MinHeapFreeRatio` while young collections are frequent, and a thread populates the new pages with `madvise`** | Chosen. It replaces `HeapGrowthLimit`. The young generation is 28% of the heap |

With it, the wave's heap is about 2 GiB. A server has 14 to 21 pauses a minute, of 12 to 20 ms for a young collection and about 30 for a mixed one.
In [three alternate runs](one-machine-runs.md#a-second-series) of `leader-kill`, p99 fell from 44, 30 and 29 ms to 32, 26 and 24, together with changes to the failover. **The RSS doubled**, from 1.2 to 2.5 GiB.

Each connection's chunk ids moved into primitive arrays (`ChunkIndex`), which removes 1.15 million objects from a server in `mixed-wave`.
I expected those references to be the cause of the slow mixed collections. They were not: no pause got measurably shorter.

Not kept: `G1OldCSetRegionThresholdPercent=2` gave 12 to 18 mixed pauses a minute in the wave, each as long as before, and `G1MixedGCLiveThresholdPercent=65` showed no gain.
`G1HeapWastePercent=12` and a heap that is a third larger together left two such pauses. A run with one survivor age lost a third of its CPU to the host, and says nothing.

### What it costs, and what remains

- **Fresh memory can be very slow.** On the same virtual machine, whose host takes back free pages, the pause in which the heap grew took 106 to 308 ms. A server that restarted in `mixed-wave`
  took 8 s to fill its new young generation, beside a busy prefaulting thread, and served after 17.8 s. That thread then started at the low end of the heap, while G1 takes young regions from the high end. It now starts there too, which was not measured.
  On a host that keeps the guest's memory, restarts got no slower.
- `mixed-wave` still marks every 6 to 12 s in a heap of 2.3 GiB, and the leader pauses for 1.3% of the time. That alone keeps its p99 above the length of a pause.

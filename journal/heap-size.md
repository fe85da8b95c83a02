# The size of the heap, and long collections

**Question.** With 50,000 workers, collections paused a server for up to 412 ms, and at 6,000 changes a second a heap of 4 GiB was marked without a break.
One machine is saturated at both sizes, so its pauses show only that. On separate machines: what makes the long pauses, and which collector and heap avoid them at the least CPU time?

## Method

Shared virtual machines of 8 vCPUs and 32 GiB, without the trained cache. **Each server of one cluster had another setting**, so all saw the same log at the same time.
The machines differ, and their hosts withheld 0 to 34% of the CPU. Pauses are in ms, from the collector's log of the whole run, setup included.

`large-fleet`, one run. The live heap is about 1.7 GiB. Semicolons separate servers.

| Setting | Young: median, longest | Mixed: median, longest | Longest remark | RSS, GiB |
|---|---|---|---|---|
| 4 GiB, young 28%, as in 0.3.0 | 29, 74; 14, 59 | 104, **232**; 85, 152 | 58; 25 | 3.9; 3.7 |
| A limit of 24 GiB, young 28% | 14, 145 | 112, 165 | 71 | 5.1 |
| The same, young at most 640 MiB | 39, 69 | 100, 158 | 95 | 5.8 |
| The same, with 8 GiB pre-touched | 35, 65; 36, 70 | 86, 120; 84, 161 | 35; 52 | 8.6 |
| 24 GiB, young 3 to 28%, **a goal of 30 ms** | 23, 43; 24, 39 | 55, 105; 35, 80 | 40; 115 | 5.1; 6.2 |
| Generational Shenandoah, 10 GiB pre-touched | Every pause below 2 | | | 10.8 |
| ZGC, 12 GiB pre-touched | Every pause below 1 | | | 12.6 |

`mixed-wave` at saturation (5,284 changes a second), one run:

| Setting | Cores of collection | Young: median, longest | Mixed: median, longest |
|---|---|---|---|
| 4 GiB, as in 0.3.0 | 0.69 | 25, 97 | 92, 171 |
| A goal of 30 ms; the heap grew to 7.8 GiB | 0.24 | 27, 103 | 49, 127 |
| 8 GiB pre-touched, young at most 640 MiB | 0.26 | 25, 51 | 104, 120 |
| Shenandoah | 0.32 | Below 2 | |
| ZGC | 0.35 | Below 1 | |

## What makes the long pauses

**Mixed collections.** The young generation was fixed at 28%, so a mixed collection copied a full young generation and an eighth of the old candidates in one pause, whatever that took.
Nearly all of the time is the evacuation. One such pause of the leader caused an election. I had expected page faults, since these machines take about 2.7 s to touch a fresh GiB, but the pre-touched heaps were only a fifth better.
The longest remarks are those that grow the heap.

A larger limit alone made the young pauses longer, and the heap did not follow the load: with that young generation G1 marks at about half of the heap, and `MinHeapFreeRatio=40` then sees no reason to grow.
At 2,000 changes a second it stayed at 2.2 GiB, and was marked every 7 s.

## Why not a concurrent collector

It is the only way that was found to stay below 50 ms. But it slows the thread that limits the cluster.

| | G1 | Shenandoah |
|---|---|---|
| `tiller-bench loop --scale 0.1`, CPU µs to decide a change; three alternate runs on a busy machine | 408, 386, 415 | 462, 487, 432 |
| `mixed-wave` at 2,000 changes a second, on all five servers, one run each: p50, p99, max | 31, 134, 476 | 32, 136, 421 |
| The leader's replica thread in those runs, cores | 0.66 | 0.76 |

So the starts were no faster, at the cost of a heap that is touched whole. Some vendors' JDKs also lack that collector. Under ZGC a follower's replica thread took a third more than under G1.

## Choice

- The limit is 75% of the machine's or cgroup's memory, as the JVM computes it, and at most 28 GiB. (It was 30 at first, which N1140 showed to be beyond the 29.5 GiB of compressed pointers: a cache trained on a large machine was then rejected by every server with a smaller heap.) The state budget follows the limit, as before. `tiller dev` and the benchmark divide that share among their servers.
- G1 has a pause goal of 30 ms, and a young generation that may shrink for it.
- `HeapSizer` grows a busy server's heap until marking cycles are 20 s apart, up to half of the limit, in steps of 1.25 GiB. So memory follows the load, and an idle server stays small.

## What failed

**24 mixed collections for a cycle, a goal of 25 ms and regions of 4 MiB** were committed without a run. I expected a third of the pause. The longest stayed at 113 to 213 ms in `large-fleet`; one of 205 ms freed two regions.
The cost is the scan of the cards that point into the regions, which a persistent trie has everywhere. The longer phase also kept their refinement running: up to 1.5 cores of collection at saturation, twice that of 0.3.0. It was reverted.

A scaled-down `tiller-bench loop` could not compare settings, because its heap is mostly its own workload. So ten servers of one saturated `mixed-wave` each had another, in one run:

| Setting | Collection, CPU-seconds | Mixed pauses: median, longest | Withheld CPU |
|---|---|---|---|
| The default; two servers | 34; 27 | 32, 74; 37, 91 | 3%; 2% |
| Cards of 128 bytes; two servers | 33; 29 | 39, 103; 35, 77 | 0%; 4% |
| Only regions below 40% live, with cards of 128; of 512 | 23; 31 | 30, 64; 38, 107 | 0%; 2% |
| Cards of 128, and one survivor age | 31 | 36, 138 | 2% |
| Young fixed at 28%, without a goal | 20 | 76, 168 | 13% |

No change stands out from the differences between machines. The goal halves the mixed pauses, for half as much collection time again. Remarks that doubled the heap took 90 to 130 ms, which led to the limit on a step.

## Result

**The target of 50 ms is missed.** The longest pause of a server was 50 to 104 ms in `mixed-wave` at 2,000 changes a second, 71 to 237 in `large-fleet` (a build without the limit on a step), and 203 to 363 in a saturated `target-wave`.
At 2,000 changes a second collection takes 0.04 to 0.27 cores, where it took 0.27. At saturation the gain is not shown: in the first 20 s, while the heap still grew, it took 0.2 to 1.4 cores, and touching the new pages up to 0.3 more.
The RSS rose from 2.5 GiB to between 3.6 and 5.8 in that wave. Shenandoah, with a heap that follows the load, is the next thing to try for the largest clusters.

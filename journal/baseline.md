# The baseline, and measurements against it

The baseline, commit e9e912f, is the first commit that ran `wave`, `fleet-start`, `leader-kill` and
`follower-restart` at full size. All figures are from a 32-vCPU AMD EPYC virtual machine that ran nothing
else, at full size, with 0 violations and 0 tasks never started, unless stated otherwise. Times are ms.

## First figures, one run each

| | e9e912f | 654f3d7 |
|---|---|---|
| `wave` p50 / p99 / max | 4.8 / 299 / 1,864 | 4.8 / 23.0 / 79 |
| CPU-seconds per 1,000 placements | 1.62 | 1.075 |
| RSS / live heap, MiB | 2,237 / 404 | 1,587 / 258 |
| `fleet-start` max | 9,342 | 9,148 |
| `leader-kill` max | 1,312 | 366 |
| `follower-restart` p99 / max | 179 / 1,651 | 21.6 / 164 |
| Serving after its start | 10.8 s | 8.4 s |

## Alternate runs against 27afe87

Each pair shares a seed, and the baseline ran first. The wait is the time in which the vCPUs waited for the
host; for `wave` and `fleet-start` it covers both runs of a seed.

| Scenario | Seed | Commit | p50 | p99 | Max | CPU-s per 1,000 | RSS MiB | Heap MiB | Serving s | Wait s |
|---|---|---|---|---|---|---|---|---|---|---|
| `wave` | 201 | e9e912f | 4.66 | 137.4 | 1,284 | 1.648 | 2,222 | 394 |  | 11 |
| `wave` | 201 | 27afe87 | 4.68 | 21.8 | 59.6 | 1.019 | 1,106 | 265 |  | 2 |
| `wave` | 204 | e9e912f | 4.22 | 94.9 | 1,175 | 1.56 | 2,296 | 398 |  | 2 |
| `wave` | 204 | 27afe87 | 4.83 | 21.6 | 62.0 | 1.037 | 1,084 | 262 |  | 6 |
| `wave` | 207 | e9e912f | 4.19 | 229.9 | 1,503 | 1.584 | 2,425 | 398 |  | 3 |
| `wave` | 207 | 27afe87 | 4.59 | 20.2 | 55.4 | 0.99 | 1,072 | 263 |  | 2 |
| `fleet-start` | 201 | e9e912f | 5,647 | 8,922 | 8,971 | 0.746 | 2,012 | 308 |  | 11 |
| `fleet-start` | 201 | 27afe87 | 2,870 | 4,894 | 4,921 | 0.345 | 872 | 203 |  | 2 |
| `fleet-start` | 204 | e9e912f | 5,354 | 8,134 | 8,163 | 0.713 | 2,068 | 308 |  | 2 |
| `fleet-start` | 204 | 27afe87 | 3,055 | 5,131 | 5,169 | 0.349 | 868 | 200 |  | 6 |
| `fleet-start` | 207 | e9e912f | 5,277 | 8,163 | 8,189 | 0.718 | 2,048 | 306 |  | 3 |
| `fleet-start` | 207 | 27afe87 | 2,779 | 4,720 | 4,761 | 0.331 | 891 | 202 |  | 2 |
| `leader-kill` | 202 | e9e912f | 4.78 | 266.6 | 1,329 | 1.693 | 2,440 | 412 | 15.6 | 2 |
| `leader-kill` | 202 | 27afe87 | 4.71 | 23.0 | 256 | 1.043 | 1,118 | 308 | 3.2 | 1 |
| `leader-kill` | 205 | e9e912f | 5.03 | 362.4 | 1,350 | 1.661 | 2,568 | 414 | 13.0 | 11 |
| `leader-kill` | 205 | 27afe87 | 4.71 | 24.7 | 202 | 1.053 | 1,163 | 307 | 3.7 | 2 |
| `leader-kill` | 208 | e9e912f | 4.56 | 321.6 | 1,059 | 1.884 | 4,294 | 410 | 36.2 | 6 |
| `leader-kill` | 208 | 27afe87 | 4.76 | 24.7 | 257 | 1.047 | 1,089 | 308 | 3.5 | 2 |
| `follower-restart` | 203 | e9e912f | 5.27 | 277.8 | 2,272 | 1.735 | 2,317 | 404 | 11.3 | 38 |
| `follower-restart` | 203 | 27afe87 | 4.83 | 25.03 | 143 | 1.123 | 1,160 | 267 | 3.6 | 11 |
| `follower-restart` | 206 | e9e912f | 4.96 | 107.8 | 1,004 | 1.713 | 2,251 | 416 | 11.9 | 11 |
| `follower-restart` | 206 | 27afe87 | 4.7 | 23.8 | 136 | 1.093 | 1,170 | 268 | 3.5 | 2 |
| `follower-restart` | 209 | e9e912f | 4.64 | 169.8 | 1,221 | 1.706 | 2,318 | 404 | 10.7 | 9 |
| `follower-restart` | 209 | 27afe87 | 4.87 | 23.6 | 155 | 1.12 | 1,160 | 268 | 3.4 | 3 |

## Alternate runs against f2f00f7

On a machine that ran nothing else. "Back" is the time until the server served, or until the last repair.

| Scenario | Seed | Commit | p50 | p99 | Max | Worst 5 s p99 | CPU-s per 1,000 | RSS MiB | Back s | Steal s |
|---|---|---|---|---|---|---|---|---|---|---|
| `wave` | 511 | e9e912f | 5.1 | 409 | 2,378 | 1,740 | 1.719 | 2,255 |  | 37 |
| `wave` | 511 | f2f00f7 | 4.6 | 21.3 | 60.9 | 27.3 | 1.036 | 1,085 |  | 5 |
| `wave` | 521 | e9e912f | 4.8 | 104 | 1,099 | 592 | 1.62 | 2,302 |  | 10 |
| `wave` | 521 | f2f00f7 | 5.1 | 25.2 | 80.9 | 36.2 | 1.093 | 1,087 |  | 13 |
| `wave` | 531 | e9e912f | 4.7 | 161 | 1,325 | 786 | 1.642 | 2,329 |  | 14 |
| `wave` | 531 | f2f00f7 | 4.5 | 19.5 | 48.9 | 25.6 | 0.998 | 1,085 |  | 1 |
| `fleet-start` | 512 | e9e912f | 6,217 | 10,211 | 10,257 | 10,211 | 0.84 | 2,026 |  | 8 |
| `fleet-start` | 512 | f2f00f7 | 2,954 | 5,086 | 5,126 | 5,086 | 0.349 | 886 |  | 0 |
| `fleet-start` | 522 | e9e912f | 5,917 | 8,965 | 9,009 | 8,965 | 0.779 | 2,102 |  | 3 |
| `fleet-start` | 522 | f2f00f7 | 3,072 | 5,228 | 5,270 | 5,228 | 0.358 | 879 |  | 1 |
| `fleet-start` | 532 | e9e912f | 5,467 | 8,515 | 8,602 | 8,515 | 0.745 | 2,135 |  | 0 |
| `fleet-start` | 532 | f2f00f7 | 3,131 | 5,474 | 5,525 | 5,474 | 0.374 | 865 |  | 5 |
| `follower-restart` | 513 | f2f00f7 | 4.6 | 23.6 | 165 | 43.8 | 1.079 | 1,168 | 3.4 | 1 |
| `follower-restart` | 523 | f2f00f7 | 4.8 | 24.2 | 128 | 40.6 | 1.122 | 1,086 | 3.1 | 2 |
| `follower-restart` | 533 | f2f00f7 | 4.7 | 22.9 | 147 | 42.3 | 1.091 | 1,223 | 3.1 | 9 |
| `follower-lag` | 514 | f2f00f7 | 4.9 | 23.2 | 348 | 116 | 1.072 | 1,168 |  | 3 |
| `follower-lag` | 524 | f2f00f7 | 4.9 | 24.7 | 281 | 138 | 1.095 | 1,139 |  | 7 |
| `follower-lag` | 534 | f2f00f7 | 4.6 | 21.9 | 329 | 95.3 | 1.007 | 1,182 |  | 3 |
| `follower-pause` | 515 | f2f00f7 | 4.7 | 25.2 | 211 | 36.2 | 1.063 | 1,303 |  | 2 |
| `follower-pause` | 525 | f2f00f7 | 4.6 | 22.0 | 234 | 29.1 | 1.014 | 1,304 |  | 3 |
| `follower-pause` | 535 | f2f00f7 | 4.5 | 21.6 | 256 | 35.4 | 0.99 | 1,340 |  | 1 |
| `follower-wipe` | 516 | f2f00f7 | 4.9 | 25.3 | 139 | 37.5 | 1.152 | 1,081 | 3.9 | 4 |
| `follower-wipe` | 526 | f2f00f7 | 4.8 | 24.2 | 130 | 33.1 | 1.109 | 1,093 | 3.6 | 11 |
| `follower-wipe` | 536 | f2f00f7 | 4.6 | 21.6 | 134 | 42.6 | 1.063 | 1,120 | 3.4 | 3 |
| `damaged-state` | 517 | f2f00f7 | 4.6 | 21.8 | 98.8 | 32.4 | 1.027 | 1,242 | 2.4 | 1 |
| `damaged-state` | 527 | f2f00f7 | 4.9 | 23.1 | 101 | 37.6 | 1.087 | 1,221 | 2.9 | 2 |
| `damaged-state` | 537 | f2f00f7 | 4.8 | 22.5 | 90.3 | 35.7 | 1.089 | 1,235 | 2.0 | 7 |
| `rolling-restart` | 518 | f2f00f7 | 5.2 | 32.5 | 132 | 49.9 | 1.422 | 1,230 | 3.6 | 2 |
| `rolling-restart` | 528 | f2f00f7 | 5.9 | 39.9 | 196 | 87.8 | 1.535 | 1,183 | 4.1 | 12 |
| `rolling-restart` | 538 | f2f00f7 | 6.0 | 43.4 | 192 | 81.1 | 1.565 | 1,086 | 4.7 | 11 |

What limits the three targets that these runs miss:

- **A p99 of 25 ms** was met in 13 of 15 runs; the other two had 25.2. The median of 4.5 to 5.1 ms is thread hand-offs, and
  the queue of the busiest job multiplies it and each collector pause ([roofline.md](roofline.md)). Collectors, young sizes, entry
  intervals and compiler flags were tried; each has its entry. What remains is a log that runs on the replica's thread.
- **1 CPU-second per 1,000 placements** is missed by up to 9%. An idle cluster uses 1.9 of the wave's 7.5 cores, for 4,000
  renewals a second, and five bare logs use 3.4 at this rate of entries. A longer entry interval lowers the cost and raises
  the p99 ([batching.md](batching.md)), which comes first.
- **`fleet-start` in 5 s** is missed by 3 to 11%. 27afe87 met it twice on another day, but the baseline was faster by as much then: the
  ratio is 1.7 on both days. The servers alone use 15 cores in those seconds, with code that is still being compiled
  ([cold-code.md](cold-code.md)), and the leader's thread has 20 µs for each task, the time of about 100 cache misses.

## The first full-size fault runs

At e1b8ca1 and 94bda73, nine of fourteen scenarios met their targets at once. The others:

- `leader-stall`: max 4,810, from the stuck controller; the stuck disk cost only 322. With the shorter timeout
  of fc8c434, the controller's half of the scenario gave 1,177 (34c93e0, with the JVM's default trap limits).
- `quorum-loss`: 27.6 s to run everything again. The restarted servers served only after 15.6 s, while clients
  made 480,000 retries. At 530dffc they made 17,000, the stopped tasks ran after 8.1 s and the backlog of
  changes after 22.7 s. dc4b17f split the figure in two, so 27.6 s compares with the latter.
- `large-fleet`: p99 2,405 and max 6,770, for 8 s after the leader's kill and again when it returned.
- `follower-lag`: p99 31.6, in a run whose vCPUs waited 100 s for the host.
- `overload` gave no result within 420 s. The cluster had answered about a million requests after 140 s. The
  checker searched a slot's changes linearly for each task, which is quadratic for the busiest job; 752a837 uses
  a binary search.

On another machine, whose host took 250 to 644 CPU-seconds from each run, cda935f missed the maximum of
`leader-stall` (3,494), `rolling-restart` (1,340) and `leader-pause` (1,437), and `quorum-loss` stopped 2,476
healthy tasks, which is a violation. One run of it there at 0fdd316, with 14 s of steal time, stopped none.

## The cost of F1 without the lag gate

`follower-lag`, first 50 s, one run each, at 271bd34 with and without `simulator/safeguards/lag-gate.patch`:

| | p50 / p99 / max | `plans_by_server` | CPU-seconds per 1,000 |
|---|---|---|---|
| Gate | 5.2 / 24.9 / 297 | 6,281, 6,284, 6,268, 6,272, 3,330 | 1.13 |
| No gate | 5.7 / 28.8 / 285 | 5,654, 5,655, 5,655, 5,654, 5,655 | 1.22 |

We expected seconds, and the difference is within the noise (the vCPUs waited 6 s and 25 s for the host). The
counts show that the lagging server did keep its full share. The likely reason is the second safeguard: the
leader plans an unanswered evaluation itself after a short timeout. We did not measure with both removed.

## A comparison that the host spoiled

Six sets of JVM flags on 30 s waves (34c93e0) gave a p99 of 99, 84, 123, 62, 30 and 27, while the vCPUs waited
193, 117, 241, 118, 20 and 1 s for the host. The p99 followed the wait, so the series ranks no flags. Record
that wait, or steal time, with every run.

## The release check

[docs/performance.md](../docs/performance.md) has 55ea792 on a shared host. These runs had an idle one, with at most 13 s of steal time each. f2f84ef differs from 55ea792 by
the confirmation of snapshots and by the [growth of the heap](garbage-collector.md#the-heap-only-grew).

| | f2f00f7 | f2f84ef | 55ea792, shared host |
|---|---|---|---|
| `wave` p99, ms | 21.3, 25.2, 19.5 | 24.0, 22.0, 22.1 | 29.0, 33.0, 35.4 |
| `wave` max, ms | 61, 81, 49 | 73, 74, 80 | 111, 147, 168 |
| `wave` CPU-seconds per 1,000 placements | 1.04, 1.09, 1.00 | 0.98, 1.03, 1.02 | 1.18, 1.23, 1.23 |
| `wave` RSS, MiB | 1,085, 1,087, 1,085 | 1,083, 1,079, 1,096 | 1,582, 1,705, 1,582 |
| `fleet-start` max, s | 5.1, 5.3, 5.5 | 5.1, 4.7, 5.1 | 7.4, 8.2, 7.4 |
| `follower-restart` p99, ms | 23.6, 24.2, 22.9 | 23.5 | 35.6 |
| `follower-restart` serving after, s | 3.4, 3.1, 3.1 | 3.4 | 6.5 |
| `damaged-state` p99, ms | 21.8, 23.1, 22.5 | | 36.8 |

55ea792 itself has not run on the idle host, so the table suggests that the host explains the difference and does not prove it. On the shared host, f2f84ef's wave
had a p99 of 51 with 220 s of steal time, and 1c4bd55's one of 121 while 3 to 8 cores were stolen.

`quorum-loss` restarted the stopped tasks after 19.4 s (f2f84ef) and 18.9 s (55ea792), where three earlier runs took 11.1 to 14.5 s. The restarted servers also
served later, after 20.5 and 15.7 s instead of 10 to 14. The cause was not isolated.

`overload` last ran just before 7bb2d17. It answered 72,354 requests with 429 and lost no lease.

Other runs of the wave's trace at 55ea792 had a p99 of 23.9, 24.2 and 537, the last while the host took several cores.

### 55ea792 against the baseline

Three alternate runs of each on the shared host, as median (range). The ratio is above 1 where 55ea792 is better.

| | `e9e912f` | `55ea792` | Ratio |
|---|---|---|---|
| `wave` p50, ms | 5.0 (4.6 to 5.3) | 4.9 (4.7 to 5.2) | 1.0 |
| `wave` p99, ms | 282 (243 to 290) | 33.0 (29.0 to 35.4) | 8.5 |
| `wave` max, ms | 1,646 (1,636 to 1,979) | 147 (111 to 168) | 11 |
| `wave` CPU-seconds per 1,000 placements | 1.78 (1.72 to 1.82) | 1.23 (1.18 to 1.23) | 1.5 |
| `wave` RSS, MiB | 2,296 (2,208 to 2,302) | 1,582 (1,582 to 1,705) | 1.5 |
| `fleet-start` max, ms | 8,711 (8,622 to 9,315) | 7,405 (7,397 to 8,245) | 1.2 |

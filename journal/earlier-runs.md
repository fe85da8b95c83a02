# Runs of earlier code

None of these runs was repeated for the current code. [Performance](../docs/performance.md) has the current figures, and the method.

## Checks of the promises

For version 0.2.0 the [independent check](independent-check.md#the-check-of-version-020) did not cover separate machines, power losses, overload,
the delays of F1, damaged records or false reports. [For 0.3.0](independent-check.md#the-check-of-version-030) it added namespaces, and also omitted
changes of the membership, forced recovery, restores and the upgrade. The rows of commit `55ea792` predate the rewrite of consensus, the reconciler and
placement; [the journal](real-machines.md#chaos) has their `chaos` runs.

| Check | Commit | Size | Violations |
|---|---|---|---|
| Independent check of 0.3.0, one machine | Four, from `ab21b50c` to `5ef1630d` | 422 faults; 655,028 requests, 174,479 acknowledged writes | 0 |
| Independent check, one machine | `5eb8a03` | 325 faults, of which 85 added or removed a server; 199,332 requests, 54,850 acknowledged writes | 0 |
| The same, with the upgrade | `7a34b0c` | 334 faults, of which 89 added or removed a server; 162,868 requests, 44,056 acknowledged writes | 0 |
| Independent check, directed schedules of membership and recovery | `7a34b0c` | 12 schedules | 0 |
| Independent check, ten machines of 2 vCPUs | `55ea792` | 18 faults, with three power losses of all five servers; 94,334 requests, 36,132 acknowledged writes | 0 |
| `bin/tiller-bench run chaos --scale 0.05` | `55ea792` | 12 seeds | 0 |
| `bin/simulate 2000000 100000` and `bin/simulate 2500000 45000` | `55ea792` | 145,000 seeds | 0 |

At commit `22c4304e`, 5 of 100,000 seeds failed (`bin/simulate 30000000 100000`). None broke P1, P2 or P3.

| Seeds | Failure |
|---|---|
| 2 | Recovering servers waited for a log position whose only holder had lost it. That has since been fixed |
| 1 | The simulated operator repeated a server's removal with a new key |
| 1 | A failed system rollout left its slots empty without a reason. That has since been fixed |
| 1 | The checker took a schedule's resumption after a correction of the clocks for a repeated launch |

## Workers that are cut off

A task that is sent to a worker that has just failed waits for its lease. The benchmark counts such tasks apart from the others, as `worker_faulted`.
Under `mixed-wave` on ten machines, with 2,000 of 8,000 workers cut off from outside, one run of each version gave these, by `--records`:

| Version | New tasks went to those workers for | New tasks of the next 9 s that waited over 10 s |
|---|---|---|
| 0.3.0 | 5.4 s | 362 of 4,959 |
| 0.4.0 | 1.1 s | 93 of 4,992 |

## Version 0.3.0 on ten machines

Version 0.3.0, by the [method](../docs/performance.md#on-many-machines). Each figure is from one run, and times are in ms. No run had a violation, a task that never started
or a healthy task that stopped.

One long wave had several faults in turn, of 9 to 15 s each. A fault's figures cover the changes from 1 or 2 s before it until 5 to 14 s after its end.

### Faults of the leader

At commit `ee8a2784`. Under `wave` the round trip was 1.4 ms and the clock error 2.8; under `mixed-wave`, 1.5 and 1.8.

| Fault | Target for max | `wave`: p50, p99, max | Slowest acknowledgement | Result | `mixed-wave`: p50, p99, max | Result | `wave` on 0.2.0: max |
|---|---|---|---|---|---|---|---|
| The leader loses power, and returns | 350 | 14, 98, 375 | 298 | Missed | 86, 1,281, 3,895 | Missed | 587 |
| The leader's packets take 100 ms longer | 500 | 18, 183, 437 | 296 | Met | 910, 2,995, 7,121 | Missed | 758 |
| The leader loses 15% of its packets | 500 | 12, 78, 1,091 | 184 | Missed | 34, 174, 314 | Met | 2,530 |
| The leader and a follower are cut off from everyone | 500 | 18, 144, 462 | 322 | Met | 47, 539, 1,411 | Missed | 3,357 |
| The leader and a follower are cut off from the other servers | 500 | 13, 166, 510 | 397 | Missed | 50, 410, 1,026 | Missed | 7,307 |

The server that lost power served 5.4 s after its start under `wave`, and 9.5 s under `mixed-wave`. Both miss the target of 3 s.

### Faults of followers

Under `wave` at commit `738eb98b`, with round trips of 2.1 to 2.2 ms. All meet the target of max ≤ 250.

| Fault | p50 | p99 | max | Slowest acknowledgement |
|---|---|---|---|---|
| Two followers lose power, and return | 18 | 74 | 161 | 136 |
| Two followers' packets take 100 ms longer | 20 | 72 | 158 | 112 |
| Two followers lose 15% of their packets | 19 | 66 | 149 | 121 |
| Two followers are cut off from everyone | 20 | 76 | 166 | 120 |
| Two followers are cut off from the other servers | 16 | 61 | 139 | 113 |

### Without a server fault

Only `wave` has a target for ten machines. The other targets are those for one machine.

| Workload | Commit | Round trip, clock error | p50, p99, max | Target | Result |
|---|---|---|---|---|---|
| `wave`, two runs | `738eb98b` | 2.1 to 2.2, not recorded | 11, 49, 199 and 14, 52, 110 | p50 ≤ 3 round trips + 4, p99 ≤ 30, max ≤ 250 | Only the max is met |
| `mixed-wave` for 90 s, profiled and without the trained cache | `681e731a` | 1.8, 3.4 | 22, 94, 402 | p99 ≤ 25, max ≤ 250 | Missed |
| `large-specs`, without its restart | `681e731a` | 1.9, 3.0 | 14, 60, 321 | p99 ≤ 25 | Missed |
| `throughput` for 30 s | `ee8a2784` | 2.1, 1.8 | 2,532, 5,159, 9,869 | p99 ≤ 50 at 10,000 changes/s | Missed: saturates at 8,781 changes/s |
| `wave --with zone-loss` | `ee8a2784` | 1.4, 1.8 | 12, 569, 1,916; the probe 12, 69, 174 | p99 ≤ 30, max ≤ 500; replacements ≤ 23 s | Missed, except the probe's max and the replacements (22.6 s) |
| `wave --with all --weight 20` | `ee8a2784` | 1.6, 2.9 | 5,302, 9,031, 20,772; the probe 4,319, 6,882, 7,226 | p99 ≤ 30, max ≤ 500; no unrequested election | Latency missed; no such election |

With `all`, the replayer sent requests 4.0 s late at the median, which counts in the latencies. At that commit the wave's limit of unanswered requests also delays
the probe's, so the probe's figures do not measure the isolation between namespaces; those on [one machine](#scenarios) are free of that delay.

## Version 0.3.0 on one machine

Version 0.3.0 at full size, by the [method](../docs/performance.md#on-one-machine). Times are in ms. Except in `large-fleet`, no run had a violation, a task that never started
or a healthy task that stopped. [The journal](one-machine-runs.md) has each run's seed, further figures, and a comparison with version 0.2.0.

### Scenarios

At commit `ef0f3c4e`, unless another is named. Semicolons separate runs.

| Scenario | p50, p99, max | Other figures | Met | Missed | Steal, s |
|---|---|---|---|---|---|
| `wave` | 5.9, 47, 219; 10, 976, 2,140 | 1.33 to 1.45 CPU-seconds per 1,000 placements; live heap 352 MiB, RSS 2,517 MiB. The second run had three elections | Memory; share of plans | p99 ≤ 12; max ≤ 100; ≤ 0.7 CPU-seconds | 238; 549 |
| `mixed-wave` | 11, 124, 519 | Live heap 832 MiB, RSS 2,738 MiB | | p99 ≤ 25; max ≤ 250 | 275 |
| `leader-kill`, at `22ba7d3b` | 5.0, 32, 216; 4.5, 26, 194; 4.6, 24, 171 | Serving after 4.2, 3.1 and 3.0 s | | max ≤ 150; serving ≤ 2 s | 32; 2; 2 |
| `slow-leader` | 4.6, 25, 363 | p99 20 from 2 s into a fault | max ≤ 500 | That p99 ≤ 15 | 185 |
| `slow-follower` | 9.5, 34, 222 | p99 54 from 2 s into a fault | | max ≤ 100; that p99 ≤ 15 | 724 |
| `two-server-loss` | 5.0, 30, 315 | | max ≤ 500 | | 192 |
| `throughput` for 30 s | 4,480, 7,209, 11,891; 4,275, 7,248, 10,820 | Saturates at 8,242 and 8,276 changes/s | | p99 ≤ 50; 20,000 changes/s | 130; 93 |
| `idle` | | 1.6 cores for five servers | | ≤ 1 core | 188 |
| `large-fleet` | 11,845, 26,170, 32,139 | The machine is saturated, and **31,681 healthy tasks stopped**; serving after 65 s | | All of its own targets | 1,264 |
| `full-restart`, at `81b654c9` | 6.3, 9,439, 12,772 | Serving after 6.6 s | No lease expires | Serving ≤ 5 s | 5 |
| `wave --with all --weight 20`, at `81b654c9` | 11,571, 19,936, 29,494 | The probe 5,825, 12,268, 18,262; four elections, of which the trace requests one; RSS 3,917 MiB. A third of the list readers got errors instead of pages | | p99 ≤ 30 and max ≤ 500, for the wave and the probe | 8 |

At `33764e9a`, `follower-restart`, `damaged-state`, `false-reports` and `chaos` ran once each at full size with `--seed 9501`. None had a violation, a failed request, a task that never started
or a healthy task that stopped. Other work shared the machine, so these runs give no figures for latency.

### Against version 0.2.0

`3d02ebf` (version 0.2.0) and `873a644` ran alternately, three times each with `--seed 9401`, on a machine that ran nothing else. Each used its own `tiller-bench`.
The table gives the median and the range. No run had a violation, a failed request, a task that never started or a healthy task that stopped.

| Figure | `wave`: 0.2.0 | `wave`: 0.3.0 | `leader-kill`: 0.2.0 | `leader-kill`: 0.3.0 |
|---|---|---|---|---|
| Start, p50 | 5.1 (4.8 to 6.3) | 5.0 (4.8 to 5.1) | 5.0 (4.9 to 5.3) | 5.2 (5.0 to 6.4) |
| Start, p99 | 27 (22 to 31) | 17 (17 to 19) | 28 (27 to 30) | 27 (25 to 28) |
| Start, max | 4,600 (4,599 to 4,602) | 87 (56 to 96) | 268 (226 to 4,598) | 229 (201 to 261) |
| CPU-seconds per 1,000 placements | 1.19 (1.14 to 1.23) | 1.37 (1.36 to 1.41) | 1.22 (1.16 to 1.25) | 1.45 (1.43 to 1.57) |
| Live heap, MiB | 307 (305 to 309) | 314 (311 to 314) | 323 (312 to 327) | 348 (347 to 348) |
| RSS, MiB | 1,115 (1,093 to 1,124) | 2,504 (2,436 to 2,545) | 1,114 (1,109 to 1,118) | 2,502 (2,457 to 2,515) |
| The killed server serves after | | | 3,444 (3,394 to 4,085) | 3,753 (3,328 to 4,431) |

So this version needs 16 to 19% more CPU, and more than twice the memory, which comes from [its larger heap](../docs/performance.md#sizing). The maxima of 4.6 s in 0.2.0 were not traced.

## Version 0.2.0 on one machine

At commit `e2fda30`, one run each, without a violation. A `wave` of the same series had p99 227 and max 4,055 with 1,087 s of steal time, so the host may have affected these too.

| Scenario | Target | Measured | Result |
|---|---|---|---|
| `long-lease` | No task stops in two minutes without servers; full count ≤ 25 s after a worker's loss | None; 20.2 s | Met |
| `follower-restart` | p99 ≤ 15, max ≤ 250, serving ≤ 2 s | 29.8, 353, 4.2 s | Missed |
| `large-specs` | p99 ≤ 25, live heap ≤ 1 GiB, serving ≤ 5 s | 291, 1,260 MiB, 18.0 s | Missed |

## Version 0.1.0 on one machine

**Every figure from here on predates the rewrite of consensus, the reconciler and placement in version 0.2.0.**

At commit `55ea792`. Times are start latencies in ms, and each figure is one run. The targets are those of version 0.1.0;
[today's](../docs/benchmarks.md#scenarios) are stricter. Every run had 0 violations, 0 tasks never started and 0 healthy tasks stopped. The runs
from `leader-pause` to `worker-loss` shared two vCPUs with a build. `overload` and `hard-jobs` did not run at this commit.

| Scenario | Target | Measured | Steal, CPU-seconds | Result |
|---|---|---|---|---|
| `follower-lag` | p99 ≤ 25, max ≤ 500 | 22.5, 337 | 21 | Met |
| `follower-pause` | p99 ≤ 25, max ≤ 500 | 23.6, 214 | 34 | Met |
| `follower-wipe` | p99 ≤ 50, max ≤ 1,000, serving ≤ 10 s | 23.1, 117, 4.5 s | 56 | Met |
| `rolling-restart` | max ≤ 500, no request fails | 173, none | 43 | Met |
| `damaged-state` | Repair ≤ 5 s, p99 ≤ 25 | 3.4 s, 36.8 | 97 | p99 missed |
| `leader-pause` | max ≤ 1,000 | 721 | 36 | Met |
| `leader-isolate` | max ≤ 1,000 | 473 | 97 | Met |
| `leader-stall` | max ≤ 3,000 | 1,414 | 274 | Met |
| `false-reports` | No lease expires, max ≤ 3,000 | None, 218 | 128 | Met |
| `worker-loss` | Running again ≤ 23 s | 21.7 s | 104 | Met |
| `quorum-loss` | Writes refused; the short outage stops no task | No write acknowledged; none stopped | 106 | Met |
| | Running again ≤ 15 s | 18.9 s; changes that waited during the outage, 25.4 s | | Missed |
| `fleet-start` | max ≤ 5,000 | 7,397, 8,245, 7,405 | 4, 4, 2 | Missed |
| `large-fleet`, ten servers | p99 ≤ 50, max ≤ 1,500 | 540, 2,848; the killed leader serves again after 27 s | 93 | Missed |
| `soak` | Heap, disk and p99 grow ≤ 20% | −5%, +5%, 0%; p99 67.7 and max 4,143 over all faults | 3,831 | Met |
| `reconnect-storm` | No lease expires | None; max 5,531 | 567 | Met |
| `large-job` | max ≤ 2,000 | 699 | 132 | Met |
| `idle` | None | 2.3 cores and 4.5 MiB/s of disk writes over five servers | 127 | |

The resident memory (RSS) of a server exceeded 2 GiB after bursts: 2,341 MiB in `quorum-loss`, 2,361 in `throughput`, 2,420 in `soak`
and 3,948 in `large-fleet`. The journal explains what limited [`throughput`](roofline.md) and
[`large-fleet`](scaling.md), and compares these runs with [an idle host and with the first working version](baseline.md#the-release-check),
commit `e9e912f`.

## Nomad and Kubernetes

Each ran once, on 16 vCPUs, with 8,000 simulated workers, five replicas and fsync, and with a lighter workload than the wave.
Tiller's column is from runs on twice the cores; [the journal](peers.md) has the method, and Tiller on the
same workloads and cores. **Nomad signs an identity for each task (about 1.7 ms each), and Tiller does not.** Kubernetes ran tuned
and without kubelets, and its latency ends when a pod is bound to a node.

| | Nomad 1.11.3 | Kubernetes 1.34.3 | Tiller `55ea792` |
|---|---|---|---|
| Placements/s at saturation | 289 | 1,684 | 35,844 |
| CPU-seconds per 1,000 placements at saturation | 33.7 | 7.8 | 0.41 |
| p99, ms | 276 at 100 placements/s | 526 at 842/s | 33 at 7,700/s |
| Max, leader killed, ms | 3,992 | 7,488 | 240 |
| Max, follower killed and restarted, ms | 61,079 | Not measured | 149 |
| Max, follower paused 20 s, ms | 23,571; 606 healthy tasks replaced | Not measured | 214; none replaced |
| RSS, MiB | 2,625 per server at 55,000 tasks | 23,318 in all at 250,000 | 1,582 per server at 250,000 |

## 1,000 machines

At commit `5bbb223`, the simulated workers ran on 994 machines, and the leader lost power for 20 s during the wave. Start latency was
43 ms at p50, 817 at p99 and at most 2,518, in one run without a violation. That misses the target of p99 ≤ 100 and max ≤ 1,000.
[The journal](real-machines.md#the-wave-on-50-and-1000-machines) has the run.

## Power loss of all five servers

All five servers lost power at once during a wave of 100 s, and were started again a second later. **No acknowledged write was
lost**, every read was linearizable, no slot had two tasks, and every task ran at the end.

| Commit | Power loss at, s | A majority served again after, s | Tasks stopped |
|---|---|---|---|
| `e625056` | 10, 50, 90 | 7, 10, 12 | 0 |
| `f2f00f7` | 30, 80 | 11, 15 | 46,651 |

**Tasks do not always survive.** An outage of about 15 s begins to end the default [lease](../docs/job-file.md#leases) of 20 s. A real reboot adds
its own time, so give a longer `lease` to jobs that must outlast one.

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

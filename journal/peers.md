# Comparison with Nomad and Kubernetes

The peers' earlier figures came from another day and from lighter workloads than the wave, so a ratio of
those to ours meant little. We ran both rigs again, and Tiller (271bd34) on each one's workload, in turn on
vCPUs 0-15 of an otherwise idle 32-vCPU AMD EPYC machine. Each ran once; the vCPUs waited under 3 s for the
host in each. The rigs are not in this
repository. Nomad signs an identity for each task, about 1.7 ms, and Tiller does not.

Each Tiller replay had two traces: the base load in the measure phase, with `max_in_flight` as the closed
loop, and the open-loop steps after the same base load. Latency per step came from `--records`.

## Kubernetes 1.34.3, etcd 3.4.16

250,000 pods of 250 millicores, at most 2,000 unbound; for Tiller, 250,000 jobs of one task, at most 2,000
unanswered. Then 20 s at each rate. Latencies are p50 / p99 / max in ms.

| Step | Kubernetes | Tiller |
|---|---|---|
| Closed loop | 1,684/s | 12,325/s |
| 421/s | 8.8 / 36.1 / 73.9 | 3.9 / 8.7 / 22.6 |
| 842/s | 14.7 / 526 / 682 | 4.2 / 14.8 / 37.8 |
| 1,684/s | 2,175 / 3,402 / 3,506 | 4.1 / 12.7 / 40.0 |
| 842/s, leader killed | 19.1 / 7,325 / 7,488 | 4.1 / 187 / 302 |

## Nomad 1.11.3

40,000 jobs of Pareto-distributed sizes, at most 512 pending; then jobs of 5 tasks at 100 placements/s. To
fit the time, Nomad's base load ended after 180 s, at 8,793 jobs and 54,945 tasks, and the steps were 20 to
50 s. Tiller loaded all 250,000 tasks. The smaller state favors Nomad's latency and memory; the longer load
favors Tiller's throughput, because its code is compiled for more of it.

| Step | Nomad | Tiller |
|---|---|---|
| Closed loop | 289/s | 28,279/s |
| No fault | 75 / 276 / 448 | 4.6 / 9.9 / 14.7 |
| Follower paused 20 s | 147 / 19,477 / 23,571 | 4.4 / 9.5 / 174 |
| Leader killed | 78 / 3,527 / 3,992 | 5.1 / 13.9 / 152 |
| Follower killed, restarted after 30 s | 78 / 6,056 / 61,079 | 5.5 / 18.5 / 63.6 |

## Ratios

| Nomad's workload | Nomad 1.11.3 | Tiller | Ratio |
|---|---|---|---|
| Placements/s at saturation | 289 | 28,279 | 98 |
| CPU-seconds per 1,000 placements at saturation | 33.7 | 0.39 | 86 |
| p99 at 100 placements/s, ms | 276 | 9.9 | 28 |
| Max, follower paused 20 s, ms | 23,571 | 174 | 135 |
| Healthy tasks replaced in that pause | 606 | 0 | |
| Max, leader killed, ms | 3,992 | 152 | 26 |
| Max, follower killed and restarted, ms | 61,079 | 64 | 960 |
| RSS of the largest server, MiB | 2,625 at 55,000 tasks | 840 at 250,000 tasks | |

| Kubernetes' workload | Kubernetes 1.34.3 | Tiller | Ratio |
|---|---|---|---|
| Placements/s at saturation | 1,684 | 12,325 | 7.3 |
| CPU-seconds per 1,000 placements at saturation | 7.8 | 0.94 | 8.3 |
| p99 at 421 placements/s, ms | 36.1 | 8.7 | 4.1 |
| p99 at 842 placements/s, ms | 526 | 14.8 | 36 |
| p99 at 1,684 placements/s, ms | 3,402 | 12.7 | 268 |
| Max, leader killed, ms | 7,488 | 302 | 25 |
| RSS of all servers at 250,000 tasks, MiB | 23,318 | at most 7,720 | at least 3.0 |

The CPU ratios hold only at saturation. At the low rates, including restarts, Tiller used 26 CPU-seconds per
1,000 placements against Nomad's 57 to 72, and 7.8 against Kubernetes' 8.7 to 18.5.

## What it showed about Tiller

- The cost per job dominates with jobs of one task: 12,325 placements/s against 28,279.
- The fixed cost is high. At 100 placements/s the five servers used about 2.4 cores, including two restarts.
- With 325,000 jobs on 16 cores, the killed leader served again only 29 s after its start, against 3.3 s with
  42,000 jobs. That is 9 times as long for 8 times the jobs, at about the same number of tasks. Not yet analyzed.

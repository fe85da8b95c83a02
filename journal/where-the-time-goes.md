# Where the time of a deploy wave goes

**Question.** On one machine the simulated workers compete with the servers, so it cannot show whether a server of a realistic wave computes or waits.
On separate machines, at the user's load and beyond it: how far is each phase from its limit, what do the machines do meanwhile, and who is last?

## Method

Commit `5d4f8d9b`, `mixed-wave` at full size (8,000 workers, 40,000 jobs, 290,000 tasks), on ten shared virtual machines: five servers and a replayer of
8 vCPUs, and four hosts of simulated workers with 6. The round trip was 2.2 ms and an `fdatasync` 0.3 ms. Servers had their trained cache. Each column is **one run**, with no violation.
The network is a tunnel that uses the machines' own cores, and processors differ by up to a factor of two.

Phases come from `--records`. A machine's time comes from `/proc/stat` and `/proc/diskstats`, and a thread's from `schedstat`, each second until 90% of the tasks had started.
Stages are the means of `tiller_stage_seconds`.

## The table

| | All 40,000 jobs at once | The wave: 2,000 changes/s for 60 s | 5,000 changes/s for 30 s |
|---|---|---|---|
| **Took** | 17.8 s | 60.4 s; a start p50 40 ms, p99 520, max 849 | 48.7 s, at 3,165 changes/s; a start p50 9.0 s, p99 17.2 |
| **Limit** | 0.7 s | 60.0 s; a start 6.9 ms | 30.0 s; about 80,000 changes/s |
| Times the limit | 25 | 5.7 at the median, 75 at p99 | 26, by rate |
| Changes sent: 50%, 90%, last | 7.5, 14.9, 16.3 s | 30.0, 54.0, 60.0 s | 22.9, 41.3, 45.8 s |
| Changes acknowledged | 10.3, 16.3, 17.7 s | 30.0, 54.0, 60.0 s; each p50 30 ms, p99 442 | 24.0, 42.4, 47.4 s |
| Tasks started | 8.2, 16.1, 17.8 s | 30.2, 54.1, 60.4 s | 24.1, 42.6, 48.7 s |
| Workers that had started their last task | 17.3, 17.7, 17.8 s | 59.3, 60.0, 60.4 s | 47.1, 47.6, 48.7 s |
| Long tail, from 90% of the workers to the last | 0.1 s | 0.4 s | 1.1 s |
| Leader's vCPUs, %: user, kernel and tunnel, disk wait, withheld by the host, idle | Two leaders: 30 to 38, 18 to 20, 2, 7 to 19, 31 to 33 | 29, 20, 2, 15, 33 | 39, 21, 2, 8, 31 |
| Followers' | 28 to 34, 15 to 20, 2, 2 to 14, 34 to 53 | 18 to 23, 14 to 17, 2, 3 to 12, 48 to 58 | 27 to 29, 17 to 19, 2, 4 to 10, 43 to 47; and one slow machine |
| Workers' hosts | 25 to 31, 21 to 25, 0, 6 to 38, 15 to 39 | 19 to 22, 16 to 18, 0, 7 to 15, 49 to 57 | 26 to 30, 19 to 20, 0, 6 to 17, 36 to 48 |
| Leader's replica thread: running, waiting for a CPU | About 50%, 13% | 67%, 15% | **78%, 17%** |
| Its cost for a change | | 335 µs | 246 µs |
| Leader's cores for sending and receiving (workers, HTTP, peers, gateway) | 1.0 to 1.2 | 1.14 | 1.41 |
| Leader's disk: written, busy; its network output | 45 MB/s, 10 to 16%; 49 to 68 MB/s | 17 MB/s, 15%; 29 MB/s | 22 MB/s, 9%; 48 MB/s |
| A change waits for: the decision; then its commit and apply | | 12 to 21 ms; 9 to 15 ms | 313 to 376 ms; 12 to 25 ms; before both, 7.8 s in the client's window |
| Why the last were last | Waiting for others: their jobs were submitted last. The last tenth of the workers had 35 tasks each, the others 36 | The last workers: the wave's last changes. The slowest starts: waiting for the leader in the first 3 s; 811 of the slowest 849 ms passed before the acknowledgement | Waiting for the leader's backlog. The slowest starts' acknowledgements took as long as they did |

**The limits.** A start needs three round trips (client, forward, commit, commit notice, worker) and one sync: 3 × 2.2 + 0.3 ms. A flat state without policy takes 8 µs for a change
of 3.5 tasks, so 290,000 tasks take 0.7 s of one thread; sending their 220 MB of content to four followers takes as long at 10 Gbit/s. At saturation the leader sent 15 kB a change,
which allows 80,000 a second at that rate. The 10 Gbit/s is an assumption about a real network; these tunnels were not measured.

## What it says

- **No machine is busy, and there is no tail.** Every server had about a third or more of its vCPUs idle at saturation, disks were busy for at most a fifth of the time, and the last worker follows the 90th percentile within a second.
  The machines wait for one thread, which runs or is runnable 95% of the time. So the coordination must change first: decide in parallel.
- **Then the cost.** That thread spends 30 times the floor on a change. The leader's other threads spend twice as much again on I/O, and take its CPU: it waited for one 17% of the time. A leader
  that handed its workers and clients to the followers would gain up to a fifth before any partitioning.
- **The user's own wave is already at 82%** of that thread. That is why its median is 40 ms against 7, and why a backlog drains slowly.
- **A barrier will meet descheduled threads.** The host withheld 8 to 15% of the leader's vCPUs, and 39% of one follower's. That follower was excluded three times in 45 s, which was right each time; letting it return was not.
- **The detector is triggered by load.** In two of three setups the leader was replaced without a fault, as `NETWORK_DELAY`, `PROCESSOR` and `SILENCE`.

## What failed

A third run was to cut the leader's power. The leader moved twice during the setup, so the fault hit a follower: p50 37 ms, p99 172, max 688. That server served again 13.8 s after its start: 3.2 s for its snapshot,
3.3 s to replay, and 5.4 s to catch up with the wave. The wave's p99 there was a third of the first run's, with another machine as the leader, so single runs on these machines show proportions only.

Restarting the servers from a copy of the directory that `cluster init` wrote does not give a fresh cluster: each server rightly takes it for a rolled-back disk. Initialize one for each run.

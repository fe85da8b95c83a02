# The limits under a faulty minority

Each row is a target for the start latency under faults of a minority that the figures miss. Times are in ms. A figure from ten machines is **one run**, where the
targets ask for three, and differences below a third are noise. [The performance page](../docs/performance.md) has the runs.

A failover has four phases: **detection**, **election**, the new leader's **first decision**, and the **backlog** of requests. They were read from other runs
than the latest, as each row says. No run on ten machines has the later fixes of [late evaluations](late-evaluations.md) and
[a faulty follower in the election](health-table.md#a-faulty-follower-in-the-election).

## Ten machines, under `wave`

| Fault; target | Measured at `ee8a2784` | Measured limit | Built against it, and its own gain |
|---|---|---|---|
| The leader loses power; 350 | 375; slowest acknowledgement 298 | Detection 163 to 170, election about 40, first decision 13 to 34, backlog 28 to 203, in [one run with three failovers](health-table.md#the-phases-of-a-failover). Detection cannot fall far: collections pause the leader for up to 73 | The pre-vote at the first silence: 528 to 462 on other machines, and 315 to 190 for the simulator's acknowledgement. The backlog before the scan: a backlog of 188, 306 and 250 to 203, 28 and 39 |
| The leader loses 15% of its packets; 500 | 1,091; acknowledgement 184. Five other runs that replaced the leader: 92, 117, 170, 227, 2,142 | Election 41 to 47, first decision 15 to 39, backlog 6 to 21 at `681e731a`. Detection was not recorded. These do not explain the maximum, whose likely cause is a bug | Loss in the health table: 3,181 to 92 and 227, on other machines. The fix of late evaluations: 2,369 to 4 in the simulator, and not measured on machines |
| The leader and a follower are cut off from the other servers; 500 | 510; acknowledgement 397 | Election 112 to 125, first decision 17 to 29, backlog 29 to 58 at `681e731a`. Detection takes at least 160. Why this election takes three times as long as after a power loss was not measured | Three gateways: 7,307 to 5,506. Replacing lost connections within 12 s, with other changes: 4,295 to 596 |

A delayed leader (437), a leader and a follower cut off from everyone (462), and all faults of two followers (139 to 166) met their targets.
The earlier targets of 1 s for a slow server and 1.5 s for two lost servers were met too, except by the 1,091.

## Ten machines, under `mixed-wave`

| Fault; target | Measured at `ee8a2784` | Measured limit | Built against it, and its own gain |
|---|---|---|---|
| The leader loses power; 350 | 3,895 | In earlier runs of all faults, elections took 40 to 150 and backlogs up to 900. The leader's thread uses 66 to 85% of a core, and without a fault the maximum is 402. **This run's phases were not measured** | The changes above, whose own gains were not measured under this load. Fewer cache misses on the leader: p99 190 to 165 without a fault |
| The leader's packets take 100 ms longer; 500 | 7,121; median 910 | Acknowledgements were as slow as starts, and a second election followed the fault. **No limit was measured** | Collections no longer count as a slow processor; not measured by itself |
| The leader and a follower are cut off from everyone; 500 | 1,411 | As in the first row. **This run's phases were not measured** | As in the first row |
| The same, from the other servers only; 500 | 1,026 | As in the first row. **This run's phases were not measured** | As in the first row |

A lossy leader met its target (314). Faults of followers were not measured under this load.

## One machine

From [the second series](one-machine-runs.md#a-second-series), whose phases are those of the same runs. `slow-leader` (363) and `two-server-loss` (315) meet their maxima; they had taken 730 and 717.

| Scenario; target | Measured | Measured limit | Built against it, and its own gain |
|---|---|---|---|
| `leader-kill`; 150 | 216, 194, 171 | Detection 35 to 46, election 20 to 24, first decision 21 to 44, backlog 37 to 82 | [Peer connections close first](killed-leader.md): detection from about 100 to 54. With the other changes: from 310, 296 and 247 |
| `slow-leader`; p99 15 from 2 s into a fault | 20 | In the wave, young collections take 12 to 20 | [A larger young generation](garbage-collector.md#a-young-generation-that-grows-with-the-heap): p99 from 29 to 19 without a fault |
| `slow-follower`; 100, and that p99 | 222, and 54 | The slowest start waited for a collection of 98 on the leader. The host withheld 724 s of CPU; an earlier run with 76 s had 99 and 37 | The same |
| `mixed-wave`, the leader is killed; 150 | 254 at the kill, and 1,088 while that server caught up | Detection 58, election 18, first decision 24, backlog 35. **The 1,088 was not traced** | As in the first row |
| `mixed-wave`, the leader and a follower are cut off; 500 | 655 | Detection 193, election 12, first decision 10, backlog 157 | A new leader's visit of all jobs no longer takes the whole budget of bulk work; not measured by itself |
| `mixed-wave`, the leader is delayed; 500 | 4,286 | **The successor was elected 1,807 after the fault began**, and its backlog took 963. The killed server had not quite caught up when the fault began | Faster detection, which takes 270 under `wave`. Why it takes longer here is unknown |

## The simulator

| Bound | Measured | What remains |
|---|---|---|
| A lossy leader, half the time with a faulty follower; 500 | None of 800 seeds exceeds it; the maximum is 430 | After a follower was lossy too, 9 of 30 seeds of an idle cluster took over 1 s to replace the leader, and up to 11.5 s; since [N91](bug-N91-lossy-leader-beside-a-stalled-link.md), at most 1.5 s |
| Successive faults; 250 or 500 | 1 of 400 faults: 865. Earlier, six took 513 to 2,400 | Part of the gain is from replacing connections sooner, which applies only below 1,000 workers |
| A uniformly bad network elects no one | In 80 runs each, no election at 1 or 2% of loss, and 2 each at 5 and 10%. Earlier, 5 and 10 | For up to 300 ms, only the leader's busy links show a sudden loss |

## Not measured

- What the third connection costs in `large-fleet`, which [fails on one machine](one-machine-runs.md#a-second-series).
- `leader-pause`, `leader-isolate`, `leader-stall`, `slow-network` and the other faults of a follower on one machine, for version 0.3.0.
- The leader's power loss among 1,000 machines, since version 0.1.0. It then had p99 817 and a maximum of 2,518, against 100 and 1,000.

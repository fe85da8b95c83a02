# The check of the promises for release 0.4.0

A model that had written none of Tiller's code compared the manual with the promises of 0.2.0, and checked histories of real processes against it.
It found one bug, [N1440](bug-N1440-burst-of-grants.md), which it fixed, and nine statements that were too strong or incomplete. It found no lost write, wrong answer or second live copy within the manual's limits.

## The final run

It ran on `48a5f8e8`, after the last fixes, and took 11 minutes with ten clusters at a time. The machine had 32 cores and a load of about 160, so it judges no latency.

| Part | Recorded | Result |
|---|---|---|
| 56 directed schedules | 252,315 operations, 52,560 acknowledged writes, 1,713 steps of faults and operators, 34 periods without a quorum, 3,524 task processes | 54 pass. `sole_voter_rollback` shows its [documented limit](../docs/guarantees.md#where-the-promises-end). `unreachable_floor` violates nothing, but does not reach its trigger |
| Of those, contention | 31,619 changes, 2,556 refused by the quota; 20,893 placements, 7,934 that left under half a core and 1,181 of the last seat; 173 placements of gangs; 17,291 simulated tasks; 18,380 partitioned steps | No violation, and no failed join |
| Leases without a leader | 6 stalls of all disks, 32 restarts in place | No task stopped early, outlived `max_lease` or overlapped its successor |
| Releases | 19 applies, 25 refused ones, 4 reverts, 8 halts, 157 changes of jobs | No violation |
| Rotations | Two of each; 153 secrets and 207 JWTs that tasks read, with those of the stalls | No violation |
| Random overlapping faults for 240 s | 31,139 requests, 8,005 acknowledged writes, 80 faults, 780 task processes | No violation |
| 40 s without faults | 9,912 requests | No violation |
| Doctored histories | 100 | 99 reported |

The missed one lets a task outlive its job's stop. In this record that job's only stop was undone after 30 ms, which the checker exempts, so the doctored history was legal. With the first task of every job prolonged, it is reported.

## How the promises have changed

The comparison is model-labelled, and its base is a list of the required promises and those of commit 3d02ebf. The required P1 to P5 and F1 to F3 are all still made.

| Kind | Promises |
|---|---|
| New | Leases without a leader; deferred leases; releases; gangs; devices; seats; `parallelism`; `at_most_once`; downloads before a stop; cordons; routes' owners; logins and permissions; tasks' JWTs; three rotations; a write's timeout; a rolling upgrade from 0.3.0 |
| Stronger | Reads verify jobs, tasks and workers. A rollback of a minority of disks loses no write. A restarted agent refuses a fork. A volume never restarts empty. Completed slots outlast a change of resources. A leader change extends a rollout's deadline by at most a quarter |
| Weaker: safety | **P3 trusts each voter's floor,** so one lying server can break it. **A service's task can start twice** under one id, in place. Quotas ignore `cpu_limit` and `memory_limit`. An exported job is visible to other namespaces |
| Weaker: liveness | A lost task is replaced 11.2 s after promises or a restart, and up to `max_lease` after changes of the voters. The hold is 341 s, not 307. A slow server stays in service if the others cannot hold its workers. Elections take longer on a slow cluster. Damage in a mapped file can make a server exit. After a power loss, every voter must return |
| Changed | A live job's `type` cannot change. Discovery lists failing tasks while none is healthy, and failed checks restart `max_unavailable` at a time. Preemption may take more victims to spare that budget. Affinities override distinct workers. `${NAME}` in `env` and `$(var.NAME)` are expanded. A failing download waits for the rollout's deadline. A sidecar has 1 s to follow its main command |
| Dropped | Servers, workers and clients of 0.1.0 and 0.2.0 beside this version. Their data still opens |

These statements were corrected:

| The manual said | The code does |
|---|---|
| A server exits only on proof of a fork, and no damage halts it | It also exits if it needs content from an overwritten snapshot part |
| An outage *longer* than the lease stops tasks | 10 to 13 s suffice for the default of 20 s |
| No task stops while a majority answers | It must answer within 3 s |
| No JWT is renewed without a leader | Servers signed for 12 s into a stall, and may for one lease |
| Losses are recorded as usual if a majority of the previous voters runs | That must hold for every set of voters within `max_lease`, including the six between an addition and a removal |
| Four endpoints read local state | `GET /v1/login` does too |
| Only changes of the servers and `task exec` are audited before the attempt | So are the steps of rotations |
| A healthy task stops only after its successor's download | Not in a gang, or if no worker has room |
| Nothing on a scaling to the present count | It can create a version |

## Method

Every host is a network namespace, with TLS and real syncs. The harnesses are not part of the project.

- **The [two earlier harnesses](independent-check.md):** 47 directed schedules of disks, membership, recovery and slow servers, and random overlapping faults under every kind of request, checked against a model in the order of the audit log.
- **Nine new schedules.** Eight have five servers in three sites, and workers of 4 cores, 5 ports and up to 2 devices. Demand oscillates from a third of the capacity to more than all of it, beside arrays, gangs, purges, drains, a quota and seats.

| Schedule | Load | Faults |
|---|---|---|
| Partitioned rounds (two) | Bursts of 200 changes from the Java client and in batches, on 36 simulated workers | Kills, wipes, pauses, partitions and stalled disks of the leader and others; cut-off workers; the leader's site cut off |
| Contention (two) | The same mix, slower, on five real workers | The same; pauses, restarts and power losses of workers; a site's power loss |
| Leases without a leader (two) | Services, crashing tasks, arrays, gangs, JWTs | All disks stall for 18 to 36 s: with two dead servers, an agent's restart, one reachable server, a worker cut off as commits resume, and beyond `max_lease` |
| Releases | `tiller apply`, reverts, halts, promotions and simultaneous applies, with failing, blocked and canary jobs | Those of servers; agents' restarts |
| Rotations | Tasks that read secrets and JWTs, through two rotations of the CA, the secrets key and the signing key | A server fails in each command; one worker is off |
| Replaced voters | One service | Three replacements, then a worker's power loss |

The checker has three independent views: the events in log order, snapshots from reads, and the tasks' own trace. A real task locks its slot and its devices and binds its port, so the kernel detects an overlap of any length.

**The checkers can fail.** They report 35, 28 and 37 doctored histories. A build without twelve safeguards violated 29 rules in four schedules: capacity, ports, devices, seats, the quota, a job's order of changes, partial gangs,
a release's limit, P3 and `max_lease`. No report pointed to two of the twelve. No schedule replaces an array's task in place after lowering `parallelism`. A release's generation got a step of its own, which then caught a build without only that safeguard.

### Relaxations of the earlier harnesses

Each follows the manual, and a second model accepted them. It noted that the random faults no longer run with the default `max_lease`, and that the exemption for drains accepts any later task of a system job's slot.

| Harness | Now accepts |
|---|---|
| `restore` | A hold of 341 s; its timeout was 330 s |
| `reboots` | No quorum after two or four reboots beside a dead server. It now requires that, and progress when the server returns |
| `unreachable_floor` | That the rebooted server serves, because a former leader omits its uncommitted entries from a floor. The rest of the schedule then runs, without its trigger |
| Random faults | 409 for a change of a live job's `type`, and for a restart that awaits a promotion; a version for a revert that cancels a restart, or for a scaling to the present count; no `task.stopping` in the entry that places the successor; a system task's update on a draining worker; a restart in place after 5 s |
| | A `max_lease` of 20 s, so that the wait after replacements of voters ends before the final reads |

## Runs before the last fixes

The machine had 32 cores and a load of 100 to 800.

| Run | Commit | Result |
|---|---|---|
| The 47 schedules, unchanged | `ccec5f2d` | 41 pass. Three are the first relaxations above, `sole_voter_rollback` is a documented limit, and two met the starvation below |
| Random faults for 200 s: 43,237 requests, 60 faults | `ccec5f2d` | 69 reports, and none with the relaxations |
| The same for 240 s, with more tasks and snapshots: 39,961 requests, 90 faults | `00156faf` | 15 tasks of two restarted workers were not replaced within 67 s. Only three of six former voters remained: the known N1000. With `max_lease: 50s`, the same replacements delayed a task until 52.5 s after the first |
| The same twice, with that relaxation: 80,467 requests, 179 faults | `00156faf` | No violation |
| The new schedules, 23 runs | `ccec5f2d`, `6b6d92c2`, `00156faf` | No violation outside the starvation. The checker first lacked four rules: a purge's version, a scaling to the present count, canaries in a release's limit, and a `parallelism` that was lowered later in the same entry |
| Four of them with every round partitioned: 188,466 partitioned steps | `6b6d92c2` | No violation, and no failed join |

**Starvation.** For five minutes the machine lacked memory, and all servers paused for up to 66 s at a time. Two slow-leader schedules and one of contention lost leases, and one found no leader. None had a safety violation, and all four passed later.

The record of `ccec5f2d` also showed a task's JWT file returning to an older JWT at each change of the worker's primary server. That is gone since `c1ebd0ed`.

**Not covered:** more than 36 workers, latency, containers, real GPUs, cgroups, wrong clocks, logins, ingress, and an upgrade.

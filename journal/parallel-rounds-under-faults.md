# Parallel rounds under faults

An independent test, on real processes, of what was merged together: partitioned rounds, parallel apply, the sharded gateway, the new failure detector,
promises, the start lease and explicit rollouts. Each figure is from one run. "Shared machine" means 32 cores at a load average of 80 to 230, so its latencies mean nothing.

## Finds

### N1080: the start lease stops healthy tasks without any fault

`slow-disks` on an otherwise idle machine stopped 62 healthy tasks. The two that were printed had run for 1.6 and 2.6 s, and had ids from the initial submission of all jobs.
Three runs with records (`--scale 0.05 --jobs mixed`, efc07d07, shared machine, no ahead-of-time cache) confirmed it. They were then repeated with `StartLeaseTiming.mayStartUnconfirmed` returning false.

| Scenario | Healthy tasks stopped | Of those, in the setup and within 3.5 s of their start | Violations if every start waits for its confirmation |
|---|---|---|---|
| `site-loss` | 25 | 22 | 0 |
| `chaos` | 20 | 19 | 0 |
| `wave --with all --weight 20` | 77 | 77 | 0 |

No run had another kind of violation. A worker judges the cluster fast from its recent grants, and starts a task with as little as 0.9 s of its start lease left.
The first burst after an idle period is when that judgement is wrong. A run whose cluster was slow from the beginning stopped nothing.
A stall of 3 s of all gateway threads shows it in the simulator, because those threads also collect the promises: the unconfirmed task is stopped and replaced, and a confirmed one keeps running.
The real runs do not show whether the gateways or the simulated fleet were late. [A start deadline](start-deadline.md) has the design.

### N1100 on real processes

[N1100](bug-N1100-returned-plan-loses-its-priority.md) was found in review at the same time. Before its fix, it ended the leader's process three times in two recorded histories,
and once in `follower-restart`. `wave --with all` also ended with "the replica thread failed", but that stack trace was not kept. The six runs of the table above have the fix, and no server exited.

## Scenarios at a quarter of full size

`--scale 0.25 --jobs mixed` at b0cd275c, before the fix of N1100, on a virtual machine of 32 cores. To save time, the first four ran in pairs, on 16 cores each.

| Scenario | Violations | Elections | Start p50, p99, max in ms | Other figures |
|---|---|---|---|---|
| `slow-disks` | 62 `healthy_task_stopped` | 1 | 16,077, 42,716, 43,623 | Writes resume after 7.1 s (target 10.6 s); 4,670 failed requests; the host withheld 1.2 cores |
| `slow-leader` | 0 | 2 | 6.9, 54, 528 | Misses max ≤ 500 ms, under `slow_network`; one fault was skipped |
| `chaos`, `site-loss` | Unknown | | | My script overwrote a variable, and printed the other run of each pair twice |
| `follower-restart` | 0 | 0 | 7.4, 30, 205 | Serves 3.3 s after its start. Misses all three targets: 15 ms, 100 ms and 2 s |
| `wave --with all --weight 20` | Unknown | | | A server exited, as above |

## Rolling upgrade

`bin/check-upgrade` from 0.3.0 to bdd67e25, at scale 0.05 on the shared machine: 6,000 changes, 0 violations, 0 failed requests, no expired lease, 3 elections.
Its `wave` has tiny jobs, whose updates replace all tasks at once. So it does not test a gradual rollout across the upgrade.

## Recorded history

A harness records every request, event and task process under overlapping faults, and replays the audit log on a model. One run of 240 s at bdd67e25 on the shared machine had 71 faults,
44,666 requests, 14,491 acknowledged changes, 11,835 checked reads and 2,853 task processes. It first reported 215 violations. I changed the model after seeing them, so each change is listed.

| Reports | Cause |
|---|---|
| 207 | Followed from seven writes that the model took for no-ops. Six were a scale to the present count, which writes a version if an automatic revert would change the count. One was a revert that cancels a restart. The model now accepts these two when they have an audit row, without checking their conditions |
| 1 | A restart of a job with unpromoted canaries is refused with 409, which the model does not know |
| 4 | A system job's rollout placed a task on a draining worker, as documented |
| 1 | A secret file was stale for over 13 s, on a worker that was disconnected until its lease ended, apparently by its revocation |
| 2 | N1100: the server exited, and so was not serving at the next check |

No acknowledged write was lost, no read was stale and no slot ran twice. The harness was also taught that a live job's type cannot change; its first run had ended on that refusal.
The harness sends about 60 changes a second, and I did not count how many of its rounds were partitioned.

## Earlier violations on the shared machine

| Run | What the logs show | Verdict |
|---|---|---|
| `follower-restart --rate 3`: 140 expired leases | The printed ones ended 19.4 s after the wave began, with no election until then. The one thread of all 800 agents got 24% of a core. With the same options it got 50%, and there was no violation | Probably a starved fleet |
| `wave --with all`: 1,573 expired leases | The printed ones ended after 19 s with three failovers, each under 2.5 s. Entries kept committing, so no voter would promise. The fleet's thread got 17% of a core, and had logged 248 TLS write timeouts | Probably a starved fleet |
| `mixed-wave --rate 8`: one worker's lease | No log names the worker | Unknown |
| `follower-restart --rate 3`: 8 `budget_exceeded`, 1 `needless_extra_slot` | The five printed `budget_exceeded` tasks had run for 5.1 to 7.7 s | See below |

An agent logs nothing when its grants are late, so no expired lease can be explained from the logs. A temporary trace in the agent showed its timers running up to 3.4 s late on the shared machine.

### N1081: the checker assumes that a report and an order take under 5 s

`BudgetCheck` takes a task as healthy if it ran for 5 s before its stop (`StopCauses.REACTION_US`). `ExtraSlotCheck` allows the same 5 s for a stop to be reported. Only injected faults extend that time.
A rollout replaces an outdated task that has not been reported healthy without using its budget. If the report and the order together take over 5 s, the checker counts that stop.
All five printed tasks lie just above the limit, in a run whose acknowledgements took 32 s. So the checker is the probable cause, but that run kept no records, and this is not proven.

- A repeat with the leader's stops logged had no such violation. Its orders took at most 2.5 s, and each of the 379 tasks that was replaced after running for 5 s was healthy in the leader's state.
- A second attempt paused the fleet for 6 s at a time. It ran on a build without the fix of N1100, and ended when a server exited.
- The same pauses with that fix, and with every start waiting for its confirmation, gave 7 `budget_exceeded` (`wave --jobs mixed --scale 0.04 --rate 5`, four SIGSTOPs of 6 s).
  The five printed tasks ran for 6.1 to 6.4 s, about the length of a pause, in which no report could be sent. That build did not log the leader's view of their health.
  The run also had one `healthy_task_stopped` with the reason `JOB_STOPPED`, after 6.6 s, which was not analysed.

The fix needs evidence instead of a constant: the fleet would record whether an assignment listed the task as healthy before its stop. [It now does](bug-N1081-checker-assumes-fast-reports.md).

## Handshakes under overload

A temporary log line named the reason for each connection attempt of 800 workers.

| Period | Attempts |
|---|---|
| About 30 s in which the leader was stuck or replaced, before any task ran | 2,306 for a responsive primary |
| A wave of 60 s with a start latency of 1.5 s, and one killed server | 596 to replace a standby, of which 553 in the 20 s after the kill; 40 to rebalance; none for a primary |

So a slow cluster alone caused no churn here. A worker opens a connection after two overdue grants, which take 3 to 4.5 s, unless it has had a late grant or promises recently.
Renewals expire after 4 s and then get no grant, so the churn probably begins at that latency. That was not tested on separate machines.
The leader kept its primaries because it answers a hedged report first, after which the worker stayed for 20 to 60 s. b0cd275c shortens that to 5 s; see [leader offload](leader-offload.md).

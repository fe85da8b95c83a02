# N704: a silent worker got new tasks for 5 to 6 s

## Problem

A worker that is cut off or paused closes no connection. It stayed `ready` until its gateway had missed renewals for 5 s, or a majority had for 6.1 s. Each task that
was placed on it meanwhile waited for a whole lease, since nothing proves that it has not started.

The benchmark hid this. It counted these tasks as `worker_faulted`, and dropped their waits. They now have `worker_faulted_start_ms`, which is measured like `start_ms`.
I did not merge them into `start_ms`: the count includes updates of tasks that already ran on the worker, which must wait for the lease, and earlier figures would not be comparable.

## Options

Only the last option of each table was built. The others lost by reasoning.

| How a worker confirms | Verdict |
|---|---|
| An acknowledgement of every assignment, on every connection | Three more messages for each start, in every wave |
| The leader times each task's first report | It cannot tell a slow start from silence, and cannot ask the worker |
| **The first report confirms. After 100 ms without one, each gateway sends a `Probe`, which the agent returns** | A prompt start costs one queue entry and one lookup on each gateway, and no message |

| How the gateways agree | Verdict |
|---|---|
| Every connection must time out, as `LostConnections` counts closes | In the loss of a site, some of those gateways are gone too |
| Two servers must agree | With two of five servers lost, 30% of the workers have one gateway left. Two faulty gateways accuse as many |
| A renewal that the leader decides after the launch refutes the timeout | A renewal waits up to 150 ms in a batch, so one from before the loss would count |
| **Any timeout counts, unless some gateway has had an answer since the entry that caused the probe** | Gateways probe for the same entries at about the same time, and an answer comes long before a timeout. A faulty gateway's timeouts for launches then write nothing |

| What the verdict does | Verdict |
|---|---|
| Sets the status `disconnected` | That status also changes availability budgets and rollouts, and excludes the worker. A timeout of 100 ms is wrong too often for that |
| Stays in the leader's memory, and goes with each evaluation | Thousands of ids in each, and followers that predict an evaluation would lack them. Gateways would not learn which racks to probe |
| **Sets `Worker.unresponsive`, which makes the worker the planner's last choice** | A false mark costs a slightly worse placement for one round trip. No server can block a job with it (P5) |

So a task that fits on no other worker still goes to an unresponsive one, until that is `disconnected`.

## The rest of the design

- **Racks and datacenters.** A gateway that sees three marks in a rack probes the rack, and with marks in three racks the datacenter, at most every 2 s. The trigger is the
  replicated mark, not the gateway's own timeouts. Otherwise a gateway that reaches nobody would probe all its workers alone, and no other would refute it.
- **Idle workers.** A renewal that is 0.5 s overdue causes one probe. Only the primary gateway sees that, so a broken primary connection causes one false mark.
  Every gateway probes a newly marked worker, which ends such a mark at once.
- **The timeout** is 100 ms, plus three times the sum of the connection's shortest round trip and the mean excess of the gateway's recent answers. A gateway that was paused starts its
  timeouts again. A connection that has never answered is never judged, which covers agents of 0.3.0 without code for them.
- **Bounds.** A gateway sends at most 100 probes a second for launches. The leader accepts from each server as many marks a minute as there are workers.

**The 5 s and 6.1 s rules stay.** They set `disconnected`, which excludes the worker and makes its tasks count as unavailable. A mark must do neither. They also cover agents
of 0.3.0. Dropping only the 5 s rule would leave the 6.1 s rule, which changes 256 workers a second, and so needs 10 s for a third of 8,000.

## Measurements

Five servers and 300 simulated workers in three datacenters of ten racks. New jobs of one task arrive at random, and one datacenter is isolated for 30 s. The table covers the jobs of the next 9 s.
Three alternating runs each, on a machine with a load average of 25 to 60 on 32 cores. No run had a violation.

| Jobs a second | Version | Last job that waited over 10 s, in ms after the loss | Jobs that waited over 10 s |
|---|---|---|---|
| 200 | Before | 5,627; 5,334; 5,344 | 16.3%; 17.0%; 17.7% |
| 200 | After | 492; 611; 427 | 2.3%; 2.0%; 1.9% |
| 10 | Before | 5,128; 5,167; 4,889 | 19.2%; 22.1%; 20.2% |
| 10 | After | 716; 641; 642 | 5.8%; 4.8%; 4.8% |

One more run of each rate after the change of the next section gave 434 ms and 1.6%, and 597 ms and 4.8%. The gains of the three triggers were not measured separately.

The cost in the ordinary wave is not established on real processes. `SilentWorkerTest` shows that prompt starts cause no probe. Three alternating runs of `mixed-wave --scale 0.1 --duration 20` took
9.3, 7.7 and 9.5 CPU-seconds per 1,000 placements before, and 9.2, 8.4 and 11.5 after. The load average was 50 to 160, and p99 varied from 156 to 3,448 ms, so these say little.

## A mistake

The second of those runs with the change had 12,154 violations, whose kinds I had not saved. Its logs show nine changes of leader within 30 s of the setup, with leaders found stuck,
at a load average above 130. That resembles the known loss of leases on starved servers, but no run without the change failed, so I looked for a way in which probes could add to it.

There was one. Probe results shared the queue of renewals, and weigh six times as much. On a slow cluster, the answers of a datacenter could have held a renewal back until it was dropped.
They now have their own queue behind the renewals (`GatewayTest.renewalOvertakesABacklogOfProbeResults`), and the limit on probes for launches fell from 500 to 100 a second.
Whether that caused the failed run is unknown.

## Tests

Six cases of `SilentWorkerTest` failed with probes switched off. `UnresponsiveWorkerTest` covers the leader and the planner.
With real processes, an agent was paused and 12 jobs were submitted at intervals of 0.2 s. It got one task, and no further one. An agent of 0.3.0 ran a task beside it.

## The rest

A task that is assigned before the mark, the 2 to 5% above, waited for its lease. The [start deadline](start-deadline.md) replaced it within 5 s, but stopped healthy tasks.
[Deferred leases](deferred-leases.md) replace it within about a second if the leader was lost too. Under an established leader it still waits (`SilentWorkerTest`, expected to fail).

# A start deadline

**Removed** in favor of [deferred leases](deferred-leases.md); 393d576c has the code.

Model-checked, and then [built](#what-was-built), with a start lease of 3.5 s. [Promises](lease-promises.md) describes the model, its searches and its limits.

## Problem

A task that is assigned to a worker just as it falls silent waits for a whole lease, because nothing proves that it has not started. That is what remains of [N704](bug-N704-silent-worker-gets-tasks.md).
The proposal: a worker does not start a task after a deadline, and stops one whose start the servers have not confirmed by then. The slot can then be refilled in seconds.

## Options

The first two lost by reasoning.

| Option | Verdict |
|---|---|
| Start only after the worker's acceptance has committed | Needs no clock and stops no task, but adds a commit to every start |
| A fixed deadline, from the last renewal before the launch | The servers do not know which grant the worker had, so they must count from the last committed renewal anyway. A worker that still renews would stop tasks for nothing |
| **An unconfirmed task has a short lease, the *start lease*** | Chosen. Grants and promises extend it like any lease, so today's proof applies |

## Findings

- **It is safe**, alone and with promises, under the rules below. Each has a counterexample without it.
- **A forced recovery can lose a start that the worker saw confirmed.** The worker then runs on the long lease, and the survivors see an unconfirmed task. So tasks of an earlier epoch have no start deadline.
- **With promises, a refill needs the same clearance as a loss.** Otherwise the unconfirmed task runs on promises while attestations alone refill its slot.
- **A wrong guess: that apply must settle the race of a start report and a refill.** I listed that as a rule, and its omission had no counterexample. If the start was unrecorded when the round began,
  the worker had no confirmation at its deadline, and the task is dead whatever commits later. The check is needed once, at any time after the attestations. Apply is still the simplest location. That holds only while a task starts before its report: see [below](#what-was-built).

## What a fault of the leader costs

A task's *headroom* is what remains of its start lease when it starts, less the margin of SIGKILL. `AvailabilityModelTest` checks each bound from both sides.

| | A healthy, unconfirmed task stops |
|---|---|
| Without promises | If the log stalls for its headroom less a round trip, or longer |
| With promises | Never before their limit, if its headroom exceeds a round trip plus the stall timeout, and the worker asks for promises when it starts the task |

With a start lease of 4 s, renewals every 2 s and a margin of up to 0.8 s, the headroom is at least 1.2 s less a round trip. An ordinary failover is shorter. But a stalled leader is replaced only after 2 s,
and that would stop tasks that started around then. **So do not build the start deadline without promises.**

| Start lease | Refill, after the last renewal | Starts that first wait for a grant, to have 1 s of headroom |
|---|---|---|
| 3 s | 4.06 s, plus a scan and a round | Up to 30%, on workers that renew every 2 s |
| **4 s** | 5.08 s, plus a scan and a round | None, while grants take under 0.2 s |

These two rows are arithmetic, not measurements. I recommend 4 s, which keeps the wait off the ordinary start. A job that is submitted just after the loss can then need about 5.5 s,
which is more than `SilentWorkerTest.jobsOfTheFirstSecondAfterTheLossStartWithinFiveSeconds` allows. Meeting that takes 3 s, and renewals every second to avoid the wait.

Other costs:

- A worker that is cut off between a start and its confirmation stops that task within 4 s, although its lease would have outlasted the partition.
- A batch task that completes in that interval runs again after 5 s of silence, instead of a lease. Nothing proves that a refilled task never ran, so an `at_most_once` job should have no start deadline.
- If the leader is lost with the workers, refills wait for today's 5 s without attestations, or for 11.2 s after the last promise.
- A leader that passes barriers but drops reports and renewals causes no promises, and can stop unconfirmed tasks before it is replaced. Counting a stalled renewal as a stall would cover that; it is not modelled.

## Rules

The names in capitals are those of `LeaseRule`, and each needs a safeguard patch.

1. At level 4, a task gets `Task.start_lease_ms` when it is placed, if its worker has a new capability (`REQUIRE_WORKER_CAPABILITY`). An agent announces that only if its supervisor enforces rule 4.
   A 0.3.0 agent or supervisor, and every task that is placed beside a 0.3.0 server, keeps today's rules. The supervisor keeps the value across restarts of the agent.
2. A task is *unconfirmed* while it has that field and no report of it is recorded (`report_number` is 0). A report that it is preparing counts, so a download needs no short lease.
3. `TaskLaunch` carries the start lease while the task is unconfirmed. The confirmation is an assignment that lists the task as started, or in a new `confirmed_task_ids`.
   Its absence from the launches is none, because a launch can be withheld or the task stopping. It comes only from applied state, never from the receipt of a report
   (`CONFIRM_ONLY_COMMITTED_START`). Gateways push it at once, and repeat it ahead of each grant, which covers its loss.
4. Until then the task's lease is the lesser of the two, counted from the send time of the last honored renewal. The supervisor and its kernel timer enforce it, because the agent may be paused
   (`ENFORCE_START_DEADLINE_IN_SUPERVISOR`). The headroom above assumes SIGKILL without an earlier stop signal. A confirmation revives no task.
5. The supervisor starts no task whose start lease has ended (`START_BEFORE_START_DEADLINE`), and promises do not count for that. With under 1 s of headroom, the agent renews and lets the task wait.
   It applies the grant's assignment first, as today, which removes a task that was refilled (`APPLY_ASSIGNMENT_BEFORE_GRANT`).
6. The agent sends a `Renew` when it starts an unconfirmed task. To spare the ordinary wave, it can wait until the report is unanswered after the hedging timeout, which then counts toward the round trip.
7. Apply accepts the loss of an unconfirmed task (`REFILL_ONLY_UNRECORDED_START`) once a majority attests `Leases.getExpiryMillis(start_lease_ms)` since the worker's last renewal
   (`ADD_MARGIN_TO_START_LEASE`, `REJECT_LOSS_AFTER_RENEWAL`), with the clearances of any loss (`CLEAR_BEFORE_REFILL`).
8. A task of an earlier epoch never counts as unconfirmed on the servers (`EXEMPT_TASKS_OF_EARLIER_EPOCH`).

## What was built

| Rule | Built | Why |
|---|---|---|
| 1 | Only a task that another worker could replace gets a start lease: none beside a predecessor, in a system job, with a slot volume or with `at_most_once` | It gains nothing there, so updates in place cost nothing |
| 2 | The first recorded report clears `start_lease_ms` | One field, and no growth of the state |
| 3 | `ReportsApplied`, which already answers each report, lists the confirmed ids from the gateway's state. The agent repeats an unconfirmed report at each grant | No new message between worker and server. An assignment cannot confirm: it also lists a task with a damaged launch as started |
| 5 | With too little headroom the agent reports the *waiting* task, and starts it once confirmed | A report commits at once, and a renewal waits up to 150 ms. On a slow cluster no grant would ever leave enough headroom |
| 6 | After 100 ms without a confirmation the agent reports the task itself, and renews every 750 ms | A slow setup then does not run under the start lease |
| 7 | Servers attest during their grace period too, with a mark. Such attestations count only for the start lease of a worker that is unresponsive or not ready | The site may hold the leader, and the grace period alone is 5 s |

**The model refuted my change of rule 5.** With reports from waiting tasks it found: begin round, commit the report, confirm, start, commit the refill. So apply *must* settle that race after all
(`REJECT_REFILL_AFTER_REPORT`). The code already did, by luck of location. The bounds of `LeaseModelTest` are safe with the rule; the larger searches were not repeated.

### The length

Simulator, 150 workers, syncs of 1 ms for the first three columns (2,000 new jobs), and `SiteLossTest` with three seeds for the last. No run had a promise.

| Start lease | Starts that waited for a commit | Reports | Start, p50 / p99 | Slowest start around the loss of a site |
|---|---|---|---|---|
| None | 0 | 2,000 | 2.7 / 3.4 ms | A lease |
| 2.5 s | 34% | 2,678 | 2.8 / 6.6 ms | 3.7 to 3.8 s |
| 3 s | 10% | 2,191 | 2.7 / 6.3 ms | 4.1 to 4.3 s |
| **3.5 s** | 0 | 2,000 | 2.7 / 3.4 ms | 4.7 to 4.8 s |
| 4 s | 0 | 2,000 | 2.7 / 3.6 ms | 5.1 to 5.4 s |

3.5 s is the shortest at which no ordinary start waits. The scan now runs every 125 ms instead of 250 ms, which leaves a little more of the 5 s.

### Overload stopped healthy tasks

The first version had 3 s and no early renewals, and passed its simulator tests. On real processes at scale 0.03, on a machine with a load average of 60 to 140,
`site-loss` stopped 2 healthy tasks, `leaderless` 338 and `slow-disks` some too. All that I inspected were unconfirmed, and had started in an overloaded phase: the setup, or the backlog after the fault.
I had analysed faults of the leader. But a worker or gateway that is merely slow gets no promises, and a renewal interval of 2 s leaves a start lease almost no slack.

So a worker now starts unconfirmed only while it has evidence of speed. It waits for the confirmation for 20 s after a slow start, two slow grants or a long gap between grants, and while launches are withheld.
The first task of an `exec` agent waits too: a cold supervisor that stalls beyond a start lease is killed by its watchdog, *with all its tasks*.
With that and 3.5 s, the three scenarios stopped none, in one run each. A sudden stall of a worker for a second, just at a start, still stops that task.

Two further attempts broke the 5 ms of `RedundantPathsTest`: making *every* worker's first start wait, and counting a single slow grant. A report on which a start waits went to the dead primary first, which cost 50 ms.
It now goes to all connections if a grant is overdue.

**The alternative** is to always wait for the confirmation. It needs no clock, stops no task, and could refill a slot as soon as a probe fails. It costs each start in a new slot one report and one commit, 3.6 ms above.
If tasks do stop under overload at full scale, make `StartLeaseTiming.mayStartUnconfirmed` return false.

**On real processes the bounds were missed**, on that loaded machine: `site-loss` had a maximum of 7.7 s for earlier changes (p99 3.6 s) and 7.1 s for later ones (p99 2.3 s), and 23.8 s or less for starts that awaited a lease.
The two slowest later starts were of one job. The next eight, of 3.3 to 3.9 s, came when the site returned. Neither cause was found.

### Replacing a site's tasks

`SiteLossTest.replacementsGoByPriorityAndDelayNoChange` loses 4,249 tasks on a leader that is slowed sixfold, beside 50 changes a second. Times of replacements count from the loss.

| Version | Changes, mean / max | Median replacement, priority 90 / 10 | Last |
|---|---|---|---|
| Before | 71 / 382 ms | 21.6 / 21.5 s | 23.0 s |
| Passes and plans by priority, paid by the cluster | 79 / 432 ms | 21.5 / 21.6 s | 23.1 s |
| And recording losses counts toward the round's bulk work | **29 / 172 ms** | **21.1 / 22.0 s** | 22.4 s |

I expected the second row to suffice. But the backlog was not in the queue: the scan recorded losses no faster than they were replaced, in the order of the workers, and each round did both.

### Off by default

The safeguards above were not enough. With them, real processes stopped healthy tasks in every kind of overload:

| Run | Healthy tasks stopped |
|---|---|
| `mixed-wave` at 8,000 changes/s on separate machines, whose hosts withheld up to half of the CPU | 22 of 749,000 starts; 0 in three runs without start leases. Their ages were not recorded |
| `slow-disks --scale 0.25` | 62; the two that were printed belonged to the setup, before any fault |
| `site-loss`, `chaos` and `wave --with all` at scale 0.05, on a loaded machine | 25, 20 and 77; those printed stopped 1 to 2 s after their start |

Evidence of past speed says nothing about the next second. I tried the alternative, to always wait for the confirmation. It fails `RedundantPathsTest`: behind a faulty primary the report waits for the hedging timeout, so a start takes 52 to 54 ms against a bound of 5.

So a worker now opts in, with `meta.start_lease=true`, and [N704's rest](bug-N704-silent-worker-gets-tasks.md) is open again. The simulator's workers opt in, because that is the harder case; the benchmark's do not.
The next design is to always wait, and to send the first report on every connection. That stops no task, needs no clock, and would delete `StartLeaseTiming`. It costs one commit for each start in a new slot.

## Not covered

Besides the [model's limits](lease-promises.md#not-covered): the choice of the next worker, attempts and `at_most_once`, volumes, a downgrade of the agent and the timing of the agent.

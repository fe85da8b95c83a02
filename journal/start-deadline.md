# A start deadline

Model-checked, not built. [Promises](lease-promises.md) describes the model, its searches and its limits.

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
  the worker had no confirmation at its deadline, and the task is dead whatever commits later. The check is needed once, at any time after the attestations. Apply is still the simplest location.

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

## Rules to build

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

## Not covered

Besides the [model's limits](lease-promises.md#not-covered): the choice of the next worker, attempts and `at_most_once`, volumes, a downgrade of the agent, and a report from a task that still waits in the agent.
The model has one event for a task's first report and its start.

# Reconciling the slots that changed

## Problem

Each pass over a job classified all its slots, and for a system job all workers: 25 ms at 100,000 slots. Any change of a
draining worker caused a pass over every system job. Five system jobs and a drain of 4% of the workers took the median start
of other jobs from 5 ms to 12 s. Pacing large jobs (large-jobs.md) had hidden one case of this.

The same code made wrong decisions. A rollout counted only the slots that it had replaced itself, a drain kept a second count,
and a scale-down none. With `count: 3` and `max_parallel: 1`, an update during a drain left one healthy task.

Both need the same thing: counts over a job's slots that are current without a scan.

## Options

| Option | Why not |
|---|---|
| More derived counts in the replicated state | Every server would pay for them in apply. They depend on workers and on the time too, and a stale one would decide wrongly. |
| Every writer names the slots that it changed | Fourteen classes write to the tip. A rollback or a dropped entry would have to undo each notice. |
| A cached summary for each block of 256 slots | Still a scan of 400 blocks for each pass, and of 256 slots for each change. |
| **A cache on the leader, kept current by comparing states** | Chosen. |

None of the first three was built. The state is immutable and structurally shared, so comparing two versions of a job's slots costs
their difference. `SlotTable` does that, gives each changed slot a set of flags, and keeps a count and a bit set for each flag. It needs no
notice of a rollback. A change of a worker invalidates that worker's slots, and each slot that waits for a time has a timer.

A scale invalidates only the indexes between the two counts. Extra slots work the same way: the number that a job needs is computed
from the counts, and only moves the boundary. They then share backoff, failure, drain and placement with regular slots.

A small job at rest keeps no table, because 40,000 tables would take tens of MiB, and each would keep an old version of its slots alive.

## Decisions about availability

- **Three states, not two.** A task on a worker that is not `ready` counts as unavailable, but is not replaced "for free". If it were,
  the loss of one gateway would let a rollout stop every task behind it, although those tasks still serve.
- **`max_surge` waits for the extra slot.** By the plain rule, `max_parallel: 1` lets the only task stop at once, beside the starting
  extra slot. Never going below `count` would make `max_parallel: 5, max_surge: 1` five times slower than it reads. So each healthy extra slot
  allows one stop, and `max_parallel` applies once all are healthy.
- **A system job's exemption is durable.** `Slot.interrupted_version` records when a slot last lost a healthy task, so a new leader knows
  which slots were unavailable before the rollout. The time of the last failure does not do: a crash loop renews it.
- **The shutdown delay is the leader's.** The task gets its stop reason at once, so everything that reads the state treats it as stopping,
  and only the gateway withholds the order. A delay on the worker would not work with workers of 0.1.0. The price is one more write for each
  stop, and that a slow commit of the first write shortens the delay.
- **Reasons for waiting are not stored.** The API builds a table from its own state and asks the same code, so a rollout's steps write no job record.
- **Silence is stored.** If `surge_after` lived in the leader's memory, each election would stop the extra slots until attestations had arrived.

## What went wrong

- I first ended extra slots before deciding other stops. When a silent worker returned with an outdated task, one pass ended the extra slot and
  replaced that task: no healthy task was left. Extra slots now end last.
- The deadline for an extra slot that holds a blocked slot's capacity started when the job had a blocked reason. The placer writes that
  after the pass, so it never started.
- One pass writes a slot once. If it ended a shutdown delay, a stop of the slot's next task was dropped. One of 8,000 simulator seeds found it.
- A large job's table was brought up to date only when a decision was due, so a small event paid for every report before it. The tests that count
  work showed 3.5 to 4.8 times the cost at ten times the size. Each report on such a job now causes a pass.

## Counting work in tests

The scheduler's own accounting (`Work`) cannot test itself: a scan that nobody charged for would pass. `OperationCounter` loads `core` with a
counter at each call and branch. `ReconciliationCostTest` requires at most 1.5 times the count at ten times the workers, the jobs and the job's own
slots, for nine kinds of event. The remaining growth is the depth and width of the tries. Loops inside libraries are not counted unless they call back.

`ZeroDowntimeTest` sends requests through HAProxy with `retries 0`. With `shutdown_delay: 0s` it fails, as it should.

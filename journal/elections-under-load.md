# Elections under load

## Problem

`wave --with all --weight 20` on ten machines had 8 elections without a fault at `738eb98b`, and one at `681e731a`. The logs of that one give the
cause `PROCESSOR`, with a slowdown of 4. In the preceding second the leader had six mixed collections of 39 to 70 ms.

The slowdown was the replica thread's busy time divided by its CPU time, which [slow-servers.md](slow-servers.md) took to be independent of the load. It is not.
A collection counts as busy time of a thread that has work, and as idle time of one that has none, so it raises the ratio of the busiest server.

## Options

| Option | Verdict |
|---|---|
| A higher ratio, or more samples | Not built. It would miss a leader at a fifth of its speed, or replace it late |
| Leave out the time that the process takes from its own thread | Chosen |

`ThreadSlowdown` subtracts the collector's pauses. It counts no lost time while the process gets 60% of all its processors; that threshold was not measured.
The price is that a leader which saturates a smaller machine than its peers', or collects constantly, is not replaced for this cause.

In `OverloadTest`, each server pauses for 70 ms after each 20 ms of its replica thread's work. If the pauses count, the leader is replaced within 3 s; if not, it stays.
The change has not run on real machines.

## Still open

Three runs before this change, at scales of 0.1 to 0.3 on 4 to 16 cores that other work used too:

- Most rejections of a leader had the cause `PROCESSOR`. There other processes took the cores, which still counts. Three had `STUCK_REPLICA`, all during one setup on four cores.
- On four cores, 1,130 leases of tasks expired during a setup in which the term rose to 17. See [expired leases on a starved machine](starved-leases.md).

## Preemptions reported as stops of healthy tasks

At `b2ba8493`, `wave --with zone-loss,drain,crash-loop,flood,templates,regexps,blocked-jobs,hot-job,chain --weight 20 --scale 0.3` reported
`healthy_task_stopped` 9 times in one run and 1,214 times in another. Every traced stop was a preemption while a zone was lost.

**The checker counted a worker as free before it joined.** In this trace 30 workers join during the measure phase, the last at 49.3 s. Until then each
blocked task of their datacenter seemed to fit on one of them. `FreeCapacity` now excludes such a worker, also for `task_starved` and `blocked_superseded`.
`HistoryCheckerTest` shows that the same stop is still a violation if the empty worker joined 1.1 s earlier, or if the priorities are equal.
One run with the corrected checker reported 861 such stops and 2 preemptions.

Two guesses were wrong. Orders were not late: seven traced tasks stopped within 0.4 s. Nor did reservations without a record explain the five examples of the
second run: the leader's state at each preemption had no hold on a worker that fitted, and no recent task that never started.

**Some preemptions were needless.** In 43 of that run's 498 preempting plans, the leader's state had free capacity for at least one of the tasks for which it
stopped others. No hold of a lower priority was involved. The checker cannot detect this, because it counts only capacity that was free for a whole second.

Before it stops victims, the leader counts the tasks that fit on the workers which changed after the plan's snapshot. It took an unknown count for zero in three cases.
Each has a case in `NeedlessPreemptionTest` that stops a task needlessly without the change:

| Case | What was unknown |
|---|---|
| An earlier job had a pending offer for the worker | How much of the worker that job would leave |
| More workers joined than the leader matches in one step, and the job was already blocked | Whether the others match the job |
| More than 1,024 workers changed, the job was already blocked, and offers or matches were pending | Which workers changed |

| Option | Verdict |
|---|---|
| Subtract the earlier jobs' demand from the worker | Not built. Its cost grows with their number, and they may be placed elsewhere |
| Make the pending offers before the preemption | Not built. The step would have no bound |
| Preempt nothing while a count is unknown | Not built. Earlier jobs that take every freed worker would prevent the preemption for ever |
| **Count that capacity as undecided, preempt only for the other tasks, and search again** | Chosen |

The offers and matches proceed as before, so no wake-up depends on the new search. It follows after 5 ms, or a quarter of the deferral so far. Once consecutive
plans have found undecided capacity for 1 s, the job preempted anyway, possibly needlessly. [A cutoff](deferred-preemptions.md) has replaced that timeout.
A system job defers nothing, because capacity on another worker spares none of its victims.

The wave was not run again, so it is unknown how many of the 43 plans each case explains.

# Blocked jobs, preemption and fairness

**Decision.** The leader never searches. A planner that finds no worker returns the set of workers that pass the job's
constraints (its *class*), the reason, victims, and workers to reserve. The leader indexes the job by class and size, and
offers each freed worker to the first job that fits, by priority, then system jobs, then waiting time. Holds are part of the
worker's record. A job that later ones keep overtaking reserves a worker.

## The problem

With 8,000 jobs pinned to sites without workers, the wave's median start went from 5 ms to 60 s. Each freed worker made the
leader test every distinct blocked request: about 6,000 frees a second times 8,000 requests. The leader also made every
job's last search, evaluated regexps, and looked for victims behind a credit of one search a tick.

The order was wrong too. Equal requests shared a group, and groups were served in the order of their creation, so neither
arrival order nor "system jobs first" held, and small jobs starved a large one. The lowest priority was learned only as
jobs were reconciled, so a new leader could skip the search for victims until its 10 s sweep.

## Where the queue lives

| Option | Verdict |
|---|---|
| The whole queue on a planner thread | Not built. Freed capacity must be kept from new plans until that thread answers, which puts a thread hop into ordinary placements. The thread would still need the index. |
| One tree of all jobs, each node with the union of its classes | Not built. A subtree with a small job of another class and a large job of this class passes both tests, so pruning fails on an ordinary mix. |
| A bit matrix of workers by classes | Not built. It is a scan, only 64 times faster, and 250 MB at 40,000 classes and 50,000 workers. |
| **Narrow classes listed at their workers, broad ones in a tree by size** | Chosen. |

Within a class, jobs are in a treap by CPU whose nodes know the least memory and rank below them. Ordering by rank instead
looked natural, but jobs that are large in different resources then defeat the pruning. The frequent query is the one that
finds nothing, and in CPU order it is logarithmic.

Two cases remain linear: thousands of distinct classes of more than 128 workers with small jobs, while a worker outside
all of them frees capacity; and jobs that fit by size but refuse the worker for `distinct_hosts` or a static port. The
workload search found the second at 6 to 11 ms for 3,980 jobs, because each job walked the worker's slots. The worker's jobs
and ports are now listed once for each search.

`PlacementCostTest` counts the leader's operations at 210 and 2,100 blocked jobs of seven kinds.

## No lost wake-up

A planner's snapshot is older than the tip, so capacity that was freed in between is in neither the plan nor the leader's
queue. The leader keeps, for each worker, the last entry in which it improved, and tests a newly blocked job on the workers
that improved after the snapshot. A joining worker is matched against all classes on the `matcher` thread, and is kept from
later jobs until then, for at most 100 ms.

The periodic search would hide a lost wake-up from any test that waits. So the simulator's `FairnessChecker` counts log
entries: a blocked job that fits must be placed within three (apart from those of bulk work that it waits for), and no later job may take that capacity. It found what my
own tests had not:

| Found | Cause |
|---|---|
| 2 of 8,000 seeds | Two quick updates left a slot with four ports while its usage said two, so their release woke nothing. This bug was older than the index. A successor now takes the ports of all its predecessors. |
| 1 of 8,000 | A new leader cannot know what improved before its term, so it repeats a search from an older snapshot. It trusted the repeat even if that was as old. |
| 1 of 8,000 | A slot avoided a worker for failures of a revision that it no longer ran. |
| 1 of 98,000 | A system job's reason was recorded one search before its refused slots were offered again. |
| Seed 51056402 | A service became a system job while its slot 4 had a stopping task on worker 1. That task's exit made worker 4 usable for the job, but changed only worker 1, so a later job's plan could take worker 4 before the next pass. The end of such a task now queues the worker of the slot's index. |

In that seed both tasks fitted, so the checker looked too strict. It was right: in `FairnessTest` the later task fills the worker, and the system job gets none.

## Holds in the log

Holds were in the leader's memory. A rollback left them behind, a failover lost them, and only the leader's own planner
knew them. In the worker's record all three problems go, and the release of a hold is an ordinary change that wakes blocked
jobs. The price is two writes of that record for each preemption.

With 31 jobs preempting at once, 9 of 200 tasks were stopped needlessly. My first guess was that a higher job took capacity
that was being freed for a lower one. Forbidding that is right, but changed nothing here. The cause was that a hold ended as
soon as its victims had exited, before its job had been offered the worker. The same test now stops none needlessly.

## Starvation

| Option | Verdict |
|---|---|
| Strict arrival order | One job that can never fit stops its whole priority. |
| Reserve as soon as a job is blocked | On a single worker with one old service, a forgotten large job blocks every small one. |
| Preempt later jobs of the same priority | It breaks what a priority promises. |
| **Reserve after being overtaken** | Chosen: after 1 s, on a worker that runs a later task, and only if the job would fit beside the earlier services there. |

A reservation can wait for tasks that never end. It therefore expires once no task has ended for as long as the job had
waited, and pauses for as long again. The periods grow, so the job outlasts tasks of any length. The cost is real on a very
small cluster: a job that has waited for a day can keep later ones off its worker for a day. A fixed limit would avoid that,
and would break the promise for slow churn.

Two mistakes showed in the simulator:

- At most 2% of a class may be reserved, and the next job learned of a free reservation only at its periodic search. One of
  six overload runs then failed to finish its large jobs in 50 s. The end of a reservation now notifies the next job.
- The pause applied to the job only. Two large jobs reserved one worker by turns, and 9 of 98,000 seeds made no progress.
  It now applies to the worker too.

## Three planner threads

An evaluation starts on a thread that gives up after about 0.1 ms of counted work, moves to one that allows 3 ms, and then to
one without a limit. Classifying evaluations beforehand fails, because the cost depends on the cluster: the same regexp needs
8 matches or 8,000. Resumable searches on one thread would have to survive a change of snapshot in the middle.

CPU time of one evaluation, for 8,000 workers with 30 tasks each. Single runs of thread CPU time on an overloaded machine, so
only large ratios mean anything:

| Evaluation | First version | Final |
|---|---|---|
| One task that fits | 2.9 µs | 2.1 µs |
| Pinned to a site without workers | 120 µs | 3.2 µs |
| A new regexp with a literal, which no name matches | 1,950 µs | 27 µs |
| A new regexp without any literal | 9.9 ms | 12.6 ms |
| No capacity, and no victim | 1.7 ms | 1.1 ms |
| No capacity, with victims | 1.9 ms | 1.4 ms |
| 1,024 tasks | 348 µs | 372 µs |

The first version already tested each name for the regexp's literals before RE2/J saw it. I expected that to suffice, but
visiting 8,000 strings in random order cost a cache miss each. One `indexOf` over all names in a single string gained the
factor of 70. The pinned job gained by counting the workers that a narrow constraint excludes, instead of visiting them.

Regexps without a literal remain slow: 3,000 of them need about 7 s on five servers. They delay nothing else. A DFA would
fix that, but RE2/J has none, and the Java libraries that I know of with one use another syntax.

A task does not store its priority, so the search for victims needs a job lookup for each slot. Planners cache, for each
worker, what each priority could free. An entry lasts until the worker changes, or 2 s at 8,000 workers. The search now covers
the whole cluster, where it used to stop after 4,096 slots.

A job of more than 256 slots is read from the planner's snapshot. At first each of its evaluations listed all its tasks
again, which is quadratic over a job's placement, and was a third of the CPU time of planning 100,000 tasks. Planners now keep
such a job's counts by worker and apply the slots that changed.

## Previews

A preview runs the real scheduler. Once victims were reconciled in it too, it scheduled the whole queue and took up to 39 s.
Its planner now answers only the previewed job.

## A reservation that never ended

Every task that ended on a reserved worker counted as progress, and progress renews a reservation. In simulator seed 1406430 a task kept
restarting in place there, so a job that could never fit kept a small one waiting for good. Progress now means that the worker has fewer
slots than at any time since the reservation began. That seed and three others with an empty slot pass since; their schedules may also have shifted.

## Six seeds in which a task that fitted was not placed

Each was replayed at `3d02ebf` with a print of every search, plan and offer. They had four causes, and one showed a fifth.
Each has a case in `BlockedJobTest` that fails on that commit.

| Seeds | Cause | Fix |
|---|---|---|
| 1053400, 1197698, 7031199 | The leader's `matcher` thread was stalled. A worker with new attributes was withheld from the blocked jobs until its match. The timeout of 100 ms opened it to new jobs, but queued no offer | The leader matches a worker itself while that costs under 0.3 ms for a step. Beyond that the thread does, and its timeout queues the worker |
| 1342771 | An evaluation lists the workers that a `distinct_hosts` job occupies. The job's task ended after that list was made but before the planner's snapshot, so the change counted as known | Missed changes count from the older of the two |
| 1511536 | A job was quarantined during a task's `shutdown_delay`, which then never ended. A second job held that worker, and a third job's last attempt waited for the same capacity | The delay ends under quarantine too. `ProgressChecker` now requires that |
| The same | Two slots that were not on their last attempt shared a request with two that were, and so avoided their worker. In the reverse order, a last attempt took the worker that it had just failed on | Last attempts are requested, and filled, after the other slots |
| 1333566 | A reservation waited for services that never end, for as long as its job had waited: over a minute | See below |

The notes on these seeds had said that most have a failed rollout. The rollout played no part in any of the six.
The simulator's clusters are so small that they no longer reach the `matcher` thread; `BlockedJobTest` does, with 100 regexps.

The reservation was the documented policy, so there was a choice:

| Option | Verdict |
|---|---|
| A fixed limit | Not built. A large job would starve wherever services turn over more slowly than the limit |
| Let batch tasks use the worker meanwhile | Not built. A later service would still wait for a day |
| Grow the period with each overtaking | Not built. One service that starts in spare capacity would count as turnover |
| **Grow it only up to the last time that a service left the worker** | Chosen. It applies only if the job cannot fit by the end of batch tasks alone |

`FairnessTest` still passes with a service that ends every 100 s. Beside services that never end, a later job now waits at most 20 s.

## The placer's structure

The reconciler called the placer, which called the reconciler through the class that runs both. The reconciler now writes to `PlacementQueue`,
and the `Placer` reads that and calls `GuardedReconciler`. Four fields of `WaitingJob` encoded its search; `SearchState` has three cases,
and only `Searches` changes it. That showed one branch, for a plan that was rolled back, to be unreachable.

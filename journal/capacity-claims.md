# Capacity claims

**Decision.** A job that is placed as bulk work claims its capacity in the leader's memory. A task of a later rank passes wherever it
leaves enough for the claims before it. Nothing is written to the log, and planners need no new message.

## The problem

Five system jobs of priority 90 and then 40,000 services were submitted to 8,000 empty workers, and the benchmark reported four system tasks as
starved. That run was not repeated, but its cause was. In `CapacityClaimTest`, five system jobs and then 200 services on 2,000 workers left
one system job with 1,854 tasks. A job of 1,970 tasks got 1,900, because 50 later jobs took 100 workers where 30 were spare.

So the scheduler was wrong. Ranks ordered only the blocked jobs. A job that waited for the leader's thread had no rank against a later one, and
small changes have their own share of that thread.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Later jobs wait for the bulk work | That undoes [the shares of the thread](bulk-work.md) |
| A later task first places the system tasks of its worker | It makes a small job pay for other jobs' writes, and does nothing for a large job |
| The overtaken job preempts | It stops running tasks of the same priority |
| Planners subtract the claims | Concurrent planners would spend the same spare capacity |
| **The leader checks each placement against the claims** | Chosen |

## The check

A system job claims one task on each worker that lacks it, until the reconciler has visited them all. That test is exact and local.

A large job can use any of its workers, so the leader counts how many of its tasks fit on each, and keeps the total as a lower bound while workers change.
A task passes if it costs no fit, or if the total still covers the job. The count is made lazily, 0.3 ms at a time, and stops as soon as its lower bound
suffices. So a large job alone costs nothing, and one that needs a tenth of the cluster has a tenth counted.

Counts of different sizes do not add up. The check assumes that each claim takes the same fraction of its fits on every worker, and requires that
these fractions together fit each resource of the worker in question. That is exact for equal sizes and classes, and an estimate otherwise. A plain sum of the
fractions would refuse tasks beside a small `distinct_hosts` job that needs nearly every worker.

After four refused workers, a job's search leaves out all that the claim can use. If it then fits nowhere it is blocked, but preempts nothing until
the claim has ended, which wakes it.

## Cost

Counted work, in the controller alone: 8,000 workers, 30 jobs of 100,000 tasks of different sizes submitted at once, half the capacity, and 12 small jobs in turn.
The first small job took 39 rounds (55 ms of estimated work), which include the 30 first passes and the counts. The other 11 took 2 rounds each.
The effect on the benchmarks was not measured. Jobs of one size and class could share a count.

## What the first version missed

- A worker that joins was safe only once a planner had put the system job in the index of blocked jobs. An overloaded benchmark run of 0.2.0 showed waiting services filling
  a new worker. The join itself now makes the claim.
- In seed 21500939 a claim refused a worker to one job, and a later and smaller one took it before the system task was placed. The worker now waits for that task.
- Only the end of a claim woke the jobs that it had refused. After a scale-down during the placement, a later job took the released capacity first. A scale-down now wakes them too.

## Refused jobs keep their order

Capacity that became free was offered only on its own worker. If a refused job could not use that worker, a later job took what the claim now spared on
others. Six cases of `CapacityClaimTest` showed it, with a joining worker or an exiting task.

| Option | Verdict |
|---|---|
| Wake all refused jobs at each gain | Not built. It queues every usable worker for each task that exits |
| Refuse every later job while an earlier one is refused | Not built. One refused job with large tasks would block small ones that the claim can spare |
| **Index each claim's refusals by the spare fits that they need** | Chosen |

A refusal is *due* while the claim spares that many fits. The claim wakes one due job at a time, in the order of their ranks. Meanwhile a later task
passes only if it leaves enough for all refused jobs, and does not take a worker that a due job fits. The index is the blocked jobs' `FitTree`.

A refused job also had no blocked reason, because the refused workers counted as fits that its plan had missed. It now records the planner's reason, which counts them as `held`.

## A changed worker costs no match

Each change of a surveyed worker recounted its fits for every claim, and matched its attributes again if they were new. That took 6.4 ms in
[workload 9257](workload-search.md). A change now only lowers the count by the most that it can have cost, and marks it inexact. A survey recounts
the worker when a check needs that, or in steps of 0.25 ms in the claim's flow while refused jobs wait. Claims with equal constraints share their matches.

New attributes on 300 workers took 267,750 operations beside 2 claims and 779,987 beside 20. `StepBoundTest` now limits that growth to 1.5 times.

## Limits

- At most 64 jobs have a claim. A rolling update that needs more capacity has none.
- A new leader rebuilds a claim at its first pass over the job, so a later job can slip in during the first rounds of a term.
- The jobs of the random seeds are too small for a large job's claim; `LargeJobFairnessTest` has two cases. `WakeUpTest` mixes claims with late plans; 299 of its seeds passed, and it keeps two.

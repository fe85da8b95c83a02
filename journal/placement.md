# Choosing a worker for a task

**Decision.** Draw random workers until 8 fit and keep their headroom (or 64 fit at all), and take
the tightest. The headroom of a worker is a third of the cluster's free fraction: 5% of the worker at
85% allocation, 1.7% at 95%. If no sample is found, the draw continues through every candidate, so a
task that fits anywhere is placed. Two rules come before tightness: the fewest tasks of the same job, and
[no excess of recent tasks](#replicas-and-bursts).

Commit `1840c10` holds all the alternatives (`PlacementStrategy`) and both measuring programs
(`PlacementExperiment` and `PlannerTiming`, in the test tree of `core`).

## The problem

Five planners place tasks at once from snapshots that are a few milliseconds old, at 85% to 95%
allocation. The goals conflict. Tight packing keeps room for large tasks, but sends every planner to
the same few gaps. Even spreading avoids conflicts, and leaves no worker with room for a large task.

## Method

A single-threaded model drives the real `Planner`: 8,000 workers of 32 cores and 128 GiB; tasks of
0.1 to 16 cores with 1 to 8 GiB per core; job sizes from a Pareto distribution, up to 1,000; 30% of
jobs with a constraint or a spread. Memory demand is about 92% of CPU demand, so a careless choice
strands one of the two.

- **Fill:** add unconstrained jobs to an empty cluster until a task fits nowhere. The figure is the
  allocated CPU, as the range over three seeds, with tasks of up to 4 or up to 16 cores.
- **Churn:** hold the allocation by stopping random jobs. After 200,000 jobs of warm-up, five planners
  each see a snapshot that is 4 plans old (about 5 ms of a deploy wave), then 40 plans old (ten times
  that rate), for 25,000 jobs each. A placement that no longer fits is a *conflict*, and is planned
  again on the tip. *Blocked* tasks fit nowhere. *Large* counts the tasks of 16 cores and 64 GiB that
  would still fit, and *hosts* the workers with half a core and 512 MiB free. Means of three seeds.

The times include blocked and constrained tasks and cold caches, on a busy shared machine. They differ
by up to a factor of two between runs, so only larger differences mean anything.

## Results

| Strategy | Fill, 4 cores | Fill, 16 cores |
|---|---|---|
| Exact best fit | 87.1% to 87.9% | 87.2% to 87.5% |
| Random fit | 96.9% to 97.8% | 29.5% to 35.9% |
| Tightest of 2 | 97.7% to 98.0% | 94.3% to 96.8% |
| Tightest of 8 | 97.2% to 97.6% | 96.3% to 96.4% |
| Tightest of 32 | 96.1% to 96.9% | 95.3% to 95.7% |
| Emptiest of 8 | 88.4% to 88.8% | 9.9% to 13.4% |
| Lowest id of 8 | 97.2% to 97.6% | 96.4% to 96.5% |
| Exponential score, as in Nomad | 97.3% to 97.7% | 96.4% to 96.5% |
| Least imbalance of CPU and memory | 99.8% to 99.8% | 41.1% to 58.1% |
| Tightest plus imbalance | 98.3% to 98.6% | 94.1% to 96.6% |
| At most 32 draws | 97.4% to 97.8% | 92.9% to 95.0% |
| A preferred partition per planner | 97.2% to 97.6% | 96.3% to 96.4% |
| Headroom 1/4 | 97.6% to 98.3% | 96.3% to 96.4% |
| **Headroom 1/3 (chosen)** | 97.5% to 98.1% | 95.9% to 96.2% |
| Headroom 1/3, up to 128 that fit | 97.2% to 98.0% | 95.9% to 96.0% |
| Headroom 1/2 | 96.4% to 97.5% | 92.9% to 94.0% |

At 85% allocation:

| Strategy | Conflicts, lag 4 | Conflicts, lag 40 | Blocked | Large | Hosts | µs per task |
|---|---|---|---|---|---|---|
| Exact best fit | 10.77% | 48.53% | 0.00% | 1,622 | 2,461 | 76.8 |
| Random fit | 0.02% | 0.23% | 0.13% | 47 | 7,366 | 1.2 |
| Tightest of 2 | 0.09% | 0.86% | 0.02% | 478 | 6,237 | 1.5 |
| Tightest of 8 | 0.53% | 5.15% | 0.00% | 1,355 | 4,584 | 3.8 |
| Tightest of 32 | 1.64% | 14.88% | 0.00% | 1,619 | 3,662 | 6.9 |
| Emptiest of 8 | 0.03% | 0.26% | 0.38% | 0 | 7,860 | 2.6 |
| Lowest id of 8 | 0.40% | 3.93% | 0.00% | 1,041 | 5,775 | 2.3 |
| Exponential score, as in Nomad | 0.53% | 5.05% | 0.00% | 1,353 | 4,646 | 3.7 |
| Least imbalance of CPU and memory | 0.23% | 2.43% | 0.10% | 560 | 5,781 | 3.0 |
| Tightest plus imbalance | 0.42% | 4.15% | 0.00% | 1,084 | 5,194 | 3.0 |
| At most 32 draws | 0.49% | 4.30% | 0.00% | 861 | 4,608 | 2.6 |
| A preferred partition per planner | 0.00% | 0.05% | 0.00% | 1,048 | 4,931 | 4.9 |
| Headroom 1/4 | 0.04% | 0.43% | 0.00% | 920 | 7,958 | 3.9 |
| **Headroom 1/3 (chosen)** | 0.03% | 0.32% | 0.00% | 725 | 7,987 | 3.9 |
| Headroom 1/3, up to 128 that fit | 0.03% | 0.29% | 0.00% | 766 | 7,990 | 2.2 |
| Headroom 1/2 | 0.00% | 0.10% | 0.01% | 466 | 7,985 | 3.0 |

At 95% allocation (the exact best fit never reached it):

| Strategy | Conflicts, lag 4 | Conflicts, lag 40 | Blocked | Large | Hosts | µs per task |
|---|---|---|---|---|---|---|
| Random fit | 0.09% | 0.92% | 0.75% | 0 | 5,918 | 1.9 |
| Tightest of 2 | 0.17% | 1.71% | 0.29% | 24 | 4,984 | 1.5 |
| Tightest of 8 | 0.75% | 6.84% | 0.06% | 142 | 3,060 | 4.2 |
| Tightest of 32 | 2.22% | 18.08% | 0.08% | 198 | 2,277 | 7.1 |
| Emptiest of 8 | 0.32% | 3.14% | 1.21% | 0 | 6,091 | 3.3 |
| Lowest id of 8 | 0.61% | 5.86% | 0.11% | 54 | 4,212 | 2.4 |
| Exponential score, as in Nomad | 0.82% | 6.61% | 0.11% | 99 | 3,244 | 4.2 |
| Least imbalance of CPU and memory | 0.45% | 4.38% | 0.22% | 22 | 4,340 | 2.1 |
| Tightest plus imbalance | 0.66% | 5.51% | 0.11% | 95 | 3,830 | 3.1 |
| At most 32 draws | 0.56% | 5.51% | 0.11% | 36 | 3,744 | 1.9 |
| A preferred partition per planner | 0.02% | 0.36% | 0.08% | 58 | 3,375 | 6.0 |
| Headroom 1/4 | 0.46% | 4.29% | 0.24% | 84 | 6,074 | 4.7 |
| **Headroom 1/3 (chosen)** | 0.31% | 3.20% | 0.23% | 38 | 7,789 | 3.5 |
| Headroom 1/3, up to 128 that fit | 0.34% | 3.31% | 0.24% | 57 | 7,774 | 4.1 |
| Headroom 1/2 | 0.26% | 2.64% | 0.28% | 9 | 7,844 | 4.2 |

"Tightest" is the least free CPU plus free memory, each relative to the cluster's total. Every row
below "Tightest of 8" differs from it in one respect, so the difference is what that change gains by
itself.

## What the numbers showed

**The exact best fit is not the upper bound that I assumed.** It blocks its first task at 87%, where
sampling reaches 96% to 98%. The likely cause, which I did not isolate: it stacks a job's identical
tasks on one worker until one resource runs out and strands the other, while sampling mixes shapes by
accident. That a score which only balances the two resources reaches 99.8% with small tasks supports
this. The exact fit does keep the most room for large tasks, at 11% to 49% conflicts and 20 times the
time.

**My first choice, tightest of 8, had a fault that I was not measuring.** The first comparison had no
*hosts* column, and that strategy won it. Then the timing program asked for 5,000 tasks of a quarter
core with `distinct_hosts` on a freshly filled cluster at 85%, and only 1,374 were placed: the other
workers were full. With 50,000 workers, a constraint that selects 10 of them placed nothing. A new
system job would have missed most workers in the same way.

**Headroom fixes that, and most conflicts with it.** Two concurrent placements on one worker now
usually both fit. At 85%, conflicts fall from 0.53% to 0.03% and hosts rise from 4,584 to 7,987. The
price is half of the room for large tasks (725 against 1,355), and at 95% more blocked tasks (0.23%
against 0.06%). A job that needs a little on every worker seemed more common than several hundred
simultaneous half-worker tasks. The headroom shrinks as the cluster fills; a fixed one would use up the
idle workers before it was touched. A share of a half blocks the first large task three points
earlier, and a quarter loses 1,700 hosts at 95%.

**Partitions remove conflicts best, and are not worth it.** If each planner prefers a fifth of the
workers, conflicts fall a hundredfold. But planners then need to agree on their indexes as servers come
and go, and hosts stay low. A conflict costs little: the leader's own planner searches again, without a
round trip.

**Other scores gained nothing that mattered.** The exponential score behaves like the sum. A term for
imbalance fills one point further with small tasks and keeps a fifth less room for large ones. Ending
the search after 32 draws saves some time and loses a third of that room.

## Replicas and bursts

The tightest fit put all three replicas of a service on one of three idle workers, and 1,304 of 2,000 tiny jobs on one worker.
On a small cluster the sample is the whole cluster, so the randomness that hid this at 8,000 workers is gone.

- **Replicas.** A worker with more tasks of the job than another that fits is set aside. This is exact, not sampled.
- **Bursts.** Each planner counts every worker's recent tasks, halving the count every 30 s. A worker is passed over if its
  count exceeds the sample's mean by more than *k* times the mean's square root, which is *k* standard deviations of a random choice.

Commit `59bcf72` holds the alternatives and `PlacementExperiment`. The model is the one above with a lag of 4, and jobs arrive
either 1,000 a second (*fast*) or one a second (*slow*). *Burst* is the fullest worker after 2,000 tiny jobs on 3 and on 10 idle
workers. *Fill* has tasks of up to 16 cores and lists the range of three seeds; the other figures are their means. *Large* is at
85% allocation, *blocked* at 95%.

| Strategy | Burst | Fill, fast | Large, fast | Large, slow | Blocked, fast | Blocked, slow |
|---|---|---|---|---|---|---|
| Neither rule, as before | 1,990; 1,595 | 95.9% to 96.2% | 837 | 726 | 0.42% | 0.16% |
| Replicas only | 1,990; 1,595 | 90.3% to 96.2% | 659 | 639 | 0.27% | 0.27% |
| Bursts only, k = 1 | 694; 228 | 95.5% to 95.9% | 457 | 648 | 0.35% | 0.39% |
| Both, k = 0 | 667; 201 | 21.6% to 27.2% | 60 | 644 | 0.52% | 0.19% |
| **Both, k = 1 (chosen)** | 694; 228 | 90.3% to 96.0% | 437 | 709 | 0.33% | 0.19% |
| Both, k = 2 | 720; 250 | 90.3% to 96.1% | 566 | 696 | 0.29% | 0.22% |
| Both, k = 1, counting all tasks and not recent ones | 694; 228 | 90.3% to 96.1% | 448 | 437 | 0.21% | 0.52% |
| Replicas, and the emptiest of 8 | 668; 201 | 10.1% to 13.9% | 0 | 0 | 1.43% | 1.62% |

Seeds differ by up to 300 in *large* and by a factor of 20 in *blocked*, so only *burst*, *fill* and the larger differences in
*large* mean anything.

- **Spreading replicas costs up to 6 points of fill.** In two of three seeds the first 16-core task was blocked at 90% instead of
  96%. I expected it to be free, since only 3% of tasks had shared a worker with their own job. The likely cause, not isolated:
  a job of 1,000 tasks late in the fill needs 1,000 different workers, and so takes the idle ones.
- **Sharing bursts costs about a third of the room for large tasks, and only while jobs arrive fast.** Counting all of a worker's
  tasks is simpler, but costs the same third always.
- **k = 0 is a cliff.** It comes close to the emptiest fit, which is the usual default of other schedulers, and blocks the
  first large task in a cluster that is three quarters empty. k = 2 packs somewhat better than 1, but by the formula lets one
  of three workers take half of a burst of 30.

An update or `job rebalance` asks a planner which tasks should move. It names a task only if a group with two fewer has
capacity for it, so an update never gives up its worker for nothing. The leader skips that question if no two tasks share a group.

## Data structures

- Free resources are interleaved in one `int` array, updated from the structural difference of two
  snapshots. The cost follows the number of changed workers, in either direction of time.
- Sampling is a partial Fisher-Yates shuffle of the shared worker list, in place. A worker that fails is
  swapped out for the rest of the plan, since capacity only falls during a plan. So sampling and the
  exhaustive search are one loop, and a plan never tests a worker in vain twice.
- A cache of feasible workers per constraint set was the obvious design, and I did not build it: each
  new set costs a pass over all workers, and each joining worker touches every entry. Instead each
  attribute is dictionary-encoded, and each constraint caches its result per distinct *value*, lazily. A
  joining worker invalidates nothing. `=` and `in` list their workers at once; a regexp does so only
  after sampling has wasted as many steps as the listing takes.
- Spread takes values without a task in random order, then uses a heap, so a small job does not visit
  every rack.
- A planner counts its own placements until its snapshot shows them, or for 20 ms. They may never be
  committed, so all are dropped before any task is called blocked.

Median time per task on a freshly filled cluster at 85%, with warm caches (one run of `PlannerTiming`
against the final planner, AMD EPYC, shared; other runs differed by up to a factor of 2.5):

| Evaluation | 8,000 workers | 50,000 workers |
|---|---|---|
| 1 task: plain, one datacenter, one rack, spread or `distinct_hosts` | 0.5 to 0.7 µs | 0.5 to 1.1 µs |
| 5,000 tasks: plain, one datacenter or spread | 0.7 to 1.3 µs | 0.5 to 0.8 µs |
| 5,000 tasks: spread and `distinct_hosts` | 0.4 µs | 0.4 µs |
| 1 task, a new `!=` on the name each time | 2.9 µs | 5.1 µs |
| 1 task, a new regexp each time | 10 µs | 21 µs |
| A worker joins, then 1 task with a spread | 7.8 µs | 8.5 µs |
| 1 task that fits nowhere, with its reason | 134 µs | 1.2 ms |

## Preemption

Victims are ranked by their highest priority, then by their number. On one worker the lowest
sufficient priority is exact, and the number is minimized greedily, with redundant victims removed.

[blocked-jobs.md](blocked-jobs.md) describes how planners find them.

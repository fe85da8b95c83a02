# The roofline of a start

Floors on the 32-vCPU AMD EPYC virtual machine: 0.10 ms for a loopback round trip, 0.13 to 0.26 ms for
a preallocated `fdatasync`, and 0.7 ms for a commit among five processes.

## Latency

| Step | Network hops | fsyncs in series | Thread hand-offs |
|---|---|---|---|
| Client to the accepting server | 1 | | 2 |
| That server to the controller | 1 | | 4 |
| Commit: append, follower's write, acknowledgement | 2 | 1 | 8 |
| Commit notice to a follower, and apply | 1 | | 4 |
| Gateway to worker | 1 | | 3 |
| **An update that stays on its worker** | 6 | 1 | 21 |
| Evaluation and plan, while the job's own entry commits | +2 | | +6 |
| **A new job** | 8 | 1 | 27 |
| **An update that must move:** the stop, its report, then a new job | 14 | 2 | about 47 |

With free hand-offs an update would take about 1.1 ms and a new job 1.2 ms. The measured median under
the wave is 4 to 5 ms, and the acknowledgement alone, which has the same 21 hand-offs, takes 3.8 to
4.4 ms. So a hand-off costs about 0.13 ms here, including its queueing: waking an idle vCPU is
expensive in this virtual machine (`finish_task_switch` and the futex and eventfd paths were 15 to 35%
of each thread's profile). **Hand-offs, not the disk or the network, are the gap to the roofline.**

Eight of them are inside SOFAJRaft (its proposal queue, log writer and apply thread on each side). A
log that ran on the replica's own event loop would remove about ten. That was not built, so it is an
estimate. `tiller_stage_seconds` has the stages as metrics.

The tail is amplified by the workload. Changes to one job are sent in order, and the hottest rank gets
about 8% of them. Replaying the trace's arrival times against a fixed acknowledgement latency gives
this queueing delay in the client:

| Acknowledgement, ms | 1 | 2 | 3 | 5 | 8 |
|---|---|---|---|---|---|
| Added p99, ms | 1 | 2 | 4 | 12 | 42 |

So each millisecond of the median costs several at p99, and a 10 ms collector pause costs about 25.

## An update stays on its worker

The plain protocol needs two commits for an update: the stop, and the placement after the worker's
report. If the new task fits on the old one's worker, the slot instead holds both, the old one marked
as stopping, and the worker starts the new one when the old one has exited. P3 holds because both are
on one incarnation, which apply checks. This halves an update's commits and slot writes, needs no
planner, and keeps the capacity from being taken in between. It was built in from the start, so its
gain by itself is counted above, not measured.

## Throughput

This section is of tiny jobs on one thread. [cpu-for-a-change.md](cpu-for-a-change.md) has realistic jobs, by thread and against the floor.

A single-threaded loop of controller and apply on the reference cluster (no I/O, ten changes an entry,
busy machine, CPU time), for one change of the wave with its reports:

| | Leader | Follower | Allocation on the leader | Log |
|---|---|---|---|---|
| First version | 88 to 97 µs | 51 to 55 µs | 45 kB | 1.1 kB |
| Task id and usage of each slot in one array per worker | 65 to 88 µs | 45 to 59 µs | 48 kB | 1.1 kB |

The follower's figure shows the noise; the leader's cost relative to it fell from 1.75 to 1.44. The
first version read two cache lines for each of a worker's 31 slots on every placement and report.
What remains is flat and bound by memory: apply is 39% (a third of it serializing records for the
digest), and lookups in persistent maps about 15%.

At 75 µs the controller thread could take 13,000 changes a second. Before the array, the real cluster
saturated at about 7,300 (27,900 placements a second): the thread was 84% busy, and stopped by the
collector for most of the rest, because 450 MB/s of garbage fills the young generation that was sized
for short pauses. The next steps are fewer path copies (edit the maps in place within one entry) and
hashing the entry's own bytes instead of serializing each record again.

### The limit is memory latency

A random pointer chase on this machine takes 25 ns a step within 1 MiB and **208 to 259 ns from 4 MiB on**: the
shared cache gives a vCPU nothing. A change allocates 41 kB, so the private cache turns over every 25 changes, and the
150 µs that a change took in the saturated cluster are the time of 700 misses in series. The profile is flat, with
no function above 5%. The loop again, with the follower on a second thread; one run each, CPU time for a change in three
successive thirds of the run:

| Variant | Leader, µs | Follower, µs |
|---|---|---|
| Shipped flags | 102, 89, 69 | 62, 55, 45 |
| Default inlining | 123, 74, 69 | 70, 50, 44 |
| Non-temporal prefetch of allocations | 102, 92, 56 | 59, 56, 40 |
| Shipped flags, in a later pair | 80, 87, 76 | 46, 55, 48 |
| The other of that pair: a worker's id, status, incarnation, capacity and usage in its state object | 78, 88, 71 | 46, 54, 46 |

I expected the last to save a tenth, and it saved about 3%, which is within the noise. Path copies are about half of the allocation
(the job map 16%, workers' arrays 17%, the tries 12%, idempotency keys 4%) and the digest 9%.

The target needs more than the rate. At 10,000 changes a second the busiest job gets 800, one at a time, so a p99 of
100 ms needs acknowledgements within about 5 ms, and so a thread that is idle for a third of the time or more: 60 µs a change with
collections and messages included. That takes mutable records in flat arrays, with an undo log instead of the immutable state
that rollback, snapshots and planners rely on. It was not built.

The same profile showed a cost that no scenario has. A worker whose supervisor has ever restarted keeps a retired
incarnation, and the lease scan read all its slots four times a second. It now reads them until none is of
a retired incarnation, and again only when the worker's record changes.

## Workloads beside the wave

Same loop, leader's CPU time. The longest step is how long a small change can wait behind the work.

| Workload | Total | Longest step |
|---|---|---|
| New job of 10,000 tasks | 130 ms | 9 ms |
| Update and grow to 100,000 tasks | 4.0 s | 35 ms |
| Scale that job by one | 17 ms | 18 ms |
| Purge it | 1.9 s | 25 ms |
| System job on 8,000 workers | 156 ms | 14 ms |
| The wave beside 3,000 blocked jobs, each with another shape | 191 µs a change | 11 ms |
| A high-priority job that fits nowhere, even with preemption | 2.7 ms | |
| A new leader's first pass, with 3,300 blocked jobs | 54 ms + 0.96 s | 141 ms |

The last row was the worst: 256 blocked jobs fell into one step, and the sweep could add 13 ms every
100 ms. A step now takes at most eight blocked jobs, searches for victims are limited to one a tick after
a burst, and the sweep takes one job at a time;
the row was not measured again. Reconciling scans all of a job's slots (0.17 µs each); at 5,000 tasks
that is under 1 ms. [large-jobs.md](large-jobs.md) has what it did to a real cluster at 100,000.

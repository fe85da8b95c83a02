# The benchmark's maximum

The highest start latency is the main figure, and some of its values were wrong: 2,605 ms in `leader-kill` and 6,116 ms on
real machines belonged to tasks that had never stopped. `StartLatencyTest` has each case below, and beside it the nearest
history that must still count or fail.

## Tasks that survive their removal

The checker derives an *expectation* for each slot that a change adds or replaces. A scale-down and a scale-up within one
step of the controller keep the task, but make two expectations. The old code repaired that only for a slot's last
expectation, by moving the task to it. That had two faults. Any earlier one waited until the job's next change. And the
expectation that lost the task now looked as if it had never started, so even the repaired case reported 3,002 ms for a
start of 5 ms.

| Option | Result |
|---|---|
| Move the task forward at every expectation | Rejected without building: it keeps the second fault, and every check would need a copy of the first start |
| Drop samples of scale-ups that follow a scale-down closely | Rejected: it hides a real slow start in exactly the hottest jobs |
| Merge the two expectations when the task provably survived | Chosen. All other checks see one expectation with one task |

The hard part is "provably". A worker is not told why it must stop a task. A stop 6 s after the scale-up can be the
scale-down arriving late, which is a real slow start. So the task counts as kept only if it ran until the slot's next
change, or ended over 1 s after the acknowledgement for a cause of its own: an exit, a lost worker, a drain or a preemption.

The budget check first took such a task for a surplus one during its whole life, so one quick scale-down excused a later rollout
that stopped too many tasks. An adopted extra slot had the same effect. Each is now surplus only until the scale-up.

## Jobs that never fitted

A job that fitted nowhere was left out only if it still existed at the end. Now a superseded one is left out too, if it
fitted nowhere, even by preemption, at its supersession and at each full second before. The existing test of "free throughout an
interval" was the obvious tool and is wrong here: under churn a task can fit at every moment, but on no single worker
throughout. A replacement always fits in its own slot, or a full cluster would hide slow updates.

A larger replacement counts too if it fits once its predecessor has stopped; the first version missed that. Sampling each second, with
the margins of 250 ms, can still miss capacity that was free for under 1.5 s, but only for a task that was superseded before it started.

A task that waits for capacity and then starts still counts from its change. That can only overstate the maximum, and the list of
slowest starts labels it `no_capacity`.

## Failed rollouts

We replayed six failing rollouts on 0.2.0, each with a scale-up, and got 24 violations. The servers were right: new slots
get the stable revision. Such a task also carries the stable *version*, so it was sometimes taken for an extra slot of
the job's first submission. It now gets an expectation of its own, and its start is timed from the scale-up.

## The checker's run time

The starvation rule compared each change that waited 10 s with every placement. A slow setup makes 40,000 such changes.
Placements are now grouped by second and size, with a bit set of their workers, and free capacity is computed only for the workers
that a search visits. The rule is unchanged. A history of 40,000 jobs that wait 20 s, and 2,000 that stay blocked, did not
finish in 30 s, and now takes 4 s with its construction.

That history had 200 workers, and hid a cost of our own new rule. We then built the full trace of `large-specs --seed 506` with
715,000 synthetic tasks, setup starts 15 s late, and 2,000 blocked jobs of distinct sizes, half of them stopped after 59 s. On four
threads of a busy machine, 0.2.0 gave no result in 240 s and the new code took 56 to 79 s, three quarters of it in asking 8,000 workers
about each stopped job at each second. After one failed search, the checker now keeps the few workers that no other
exceeds in both free CPU and memory, and asks only those: 29 s, in a single run at a lower load.

# The benchmark harness

The harness has to add no latency of its own, hide none of the system's, and judge millions of tasks
without trusting the scheduler's account of them.

## A wave that is stationary

The wave must keep 85% of CPU allocated, choose jobs by a Zipf distribution, and make at least 6,000
placements/s from 2,000 changes/s. These pull against each other.

- Zipf over fixed jobs fails at once: 20% of changes are stops, so the hottest jobs are gone within
  milliseconds. We choose a *rank*, and a new job takes over the rank of a stopped one. Half reuse the
  name, which also exercises the rule that a purged job's task blocks its namesake's slot.
- Separate rankings for updates and stops would keep one job hot for the whole run. By calculation it
  would get 107 changes/s in the wave and 535/s in `throughput`. One job's changes are sent in order, so
  above a 1.9 ms acknowledgement its queue grows without bound, and the benchmark would measure that
  queue. Not built.
- A Pareto size distribution with mean 6.25 puts so many tasks in the tail that jobs of up to 100 tasks
  average under 4 (estimated), too few placements. A Lomax distribution with index 1.5 reaches 5,000
  tasks in its top quantile and leaves about 5 in the body. Sizes are evenly spaced quantiles, so every
  seed has the same tail.
- New jobs have at most 100 tasks, like updates. This is a choice in the system's favour: with the full
  distribution, a few huge jobs would be more than 1% of the tasks and would decide the p99.
  `fleet-start` covers those.
- Resampling keeps the allocation near its mean at full size, but one job can be a sixth of an 80-worker
  cluster. The generator redraws a job up to 20 times to stay within one point of 85%.

## Attributing a task to a change

Start latency and "no healthy task is stopped" both need to know which change caused a task. The checker
derives one *expectation* per slot from the acknowledged changes, and matches the workers' tasks to them.

The first version matched by revision and time only: the latest expectation sent before the start, or
an earlier unfulfilled one if the task was then stopped. On a starved machine it reported one healthy
task stopped, 12 ms after its start, during `scale 1, 5, 2, 4` within 80 ms. Scaling keeps the revision,
so tasks that arrive late are ambiguous, and one wrong match takes the expectation that explains the next
stop. We found that flaw by reading the rule; that run's records were not kept, so it is the likely
cause and not a proven one. The rule was also too lax: any expectation that had been superseded before
it started could excuse one later stop.

Tasks now also carry the job version at their placement, and a task can belong only to a change at or
below it. The fallback remains only across a purge, where versions start again. The new rule is
stricter: `lateTaskMayStopOnlyIfItWasPlacedBeforeTheScaleDown` has a history that the old one passed.

A superseded task is left out only if it never started. Leaving out every task with a later change would
hide an outage on exactly the hottest jobs. Even so, an exclusion can hide a wait, so the result reports
the longest (`superseded_max_wait_ms`).

## Extra slots and scale-ups on a starved machine

`mixed-wave --scale 0.3` at `d0278e05` reported `needless_extra_slot` three times, without records. In the trace, each of the two jobs had just raised its count
above a slot that could have been extra. `mixed-wave --scale 0.1 --rate 8 --duration 45` on four shared cores (start p50 46 s) gave records for three versions of the checker:

| Checker | `needless_extra_slot` | `healthy_task_stopped` |
|---|---|---|
| Before | 58 | 7 |
| An adopted slot does not count toward `max_surge` | 1 | 7 |
| The next task's id also bounds the time of an order to stop | 1 | 0 |

**An adopted slot with an outdated task still counted as extra.** The checker knew adoption only for a task of the current revision. Any other stays until the rollout
reaches it, which was hidden while that took less than 5 s. Now a slot does not count if it is below the count of the version that placed the new extra task. That needs no margin.

**A late stop looked like the stop of an adopted task.** The seven extra tasks stopped 1.1 to 1.8 s after a scale-up was acknowledged, and the margin is 1 s. It stays 1 s.
But an order to stop precedes the placement of the slot's next task, and so the start of any task with a higher id. That puts all seven orders within the margin.

`AvailabilityRulesTest` has both outcomes of each rule. In a doctored copy of the records, three of those tasks were stopped and replaced 5 s later, with the ids of that time,
and one job got a second extra task. The checker reported all four.

The remaining report is not resolved. A job with `max_surge: 1` was scaled from 15 to 9 during a rollout. Its extra slot 15 ran for 11.7 s more, and the new extra slot 9 started meanwhile.
`SlotDecisions.stopExtraTasks` keeps such a slot while regular ones are unavailable, which would explain it; the leader's state was not recorded.

## Recognizing a preemption

A worker is not told why it must stop a task, and the checker does not ask the servers. The first rule
wanted a waiting task of higher priority to start on the victim's worker afterwards. In `worker-loss`,
where the rest of the cluster is 94% full, it explained 12 stops and left 3, all within 60 ms of each
other, when the lost tasks were replaced. The rule was wrong in both directions. A preemptor is planned
again once its victims have exited, and may go elsewhere or be superseded. And a needless preemption passed
although the preemptor fitted on another worker. The rule is now the definition: a task of higher
priority was waiting and fitted nowhere, by the workers' own records.

That alone was too lax, as an independent review showed with a failing test: a job larger than any worker
is always blocked, and so excused every stop below its priority. The blocked task must now also fit on the
victim's worker once the lower priorities are gone. A `chaos` run found the opposite error: a drain's order
reached a paused worker 9 s after the drain had ended. Delivery time now counts only while the worker
can reach a quorum.

A second review found one more error of each kind, each with a failing test. One blocked task excused stops on
every worker at once, so it could hide a mass stop; it now explains one worker. And a task of higher priority
that stopped a millisecond after the victim counted as occupying the room, although the controller treats it as free.

## Linearizability without a search

General checking is NP-complete. Here each job has one sequential writer, so the order of its states is
known. Each read takes the earliest state that the changes and the earlier reads allow, which is one
pass. Versions must grow by exactly one per change, which catches both a lost write and a retry that
applied twice.

## Faults

- Signals, disk wipes, rollbacks and corruption are real. Network cuts are a filter below TLS that
  withholds bytes and closes. Namespaces would need root, and cannot cut 800 of the workers in one JVM.
- The HTTP port of an isolated server stays open. That is the harder case for reads: clients keep asking
  a deposed leader.
- An isolated worker never sees a task that was placed on it, so its records cannot say which slow starts
  were its fault. The replayer asks the API for those workers' slots every 3 s, and leaves out only these.
- A forged entry carries a correct predecessor and digest. With a wrong digest it would be rejected even
  if the invariant under test were missing.

## Keeping the harness out of the result

A fleet's worker thread appends one object to a lock-free queue per event; encoding happens on another
thread, ten times a second. `send_delay_ms` reports how late the replayer itself was.

The first full-size run lost its only fleet, of 8,000 workers, without a log line. The process watched its
parent with `ProcessHandle.onExit`, which polls `/proc` and takes a failed `open` for an exit, and a
reconnect storm had probably used all 20,000 file descriptors. We did not confirm it, because the harness
did not report exit statuses either. Now a child watches its standard input, a fleet holds at most 5,000
workers, and a crash of any process ends the run at once with its status.

## Clocks on many hosts

One offset per host, measured at the start, drifts: 50 ppm is 6 ms in two minutes, a quarter of the p99
target. A fresh offset per batch can reorder one worker's stop and start, and so invent an overlap.
Interpolating between all samples does neither. `RemoteClockTest` holds it within 0.5 ms under 200 ppm and
delays that are nine times longer one way.

## Two figures for a quorum loss

`quorum_loss_recovery_ms` first also waited for the changes that the open loop had scheduled during the
outage. That is 80,000 changes, and working them off took until 28 to 29 s after the restart, whatever
happened to the stopped tasks. The target is about the stopped tasks, so the backlog now has its own
figure, `quorum_loss_backlog_ms`. The old figure is the larger of the two.

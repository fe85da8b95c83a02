# Counted resources of the cluster

**Problem.** A licence has ten seats, and nothing kept an eleventh task from starting. `parallelism` limits only one job.

**Decision.** A task's record lists its units, and the limits are in the cluster's record. What is in use is summed with the namespaces' usage, which the
[partitions](partitioned-rounds.md) already join and the scrubber already checks. So a unit is free exactly when its task's end is recorded, as a [device](devices.md) is.

| Question | Options | Choice, and why |
|---|---|---|
| A job beyond the limit | Refuse it, as a quota does; or let it wait | Wait. Ten teams' batch jobs are to queue for the seats |
| Partitions | A sixteenth of the free units for each, as for quotas; or serial steps | Serial. Limits are small, so a sixteenth is nearly always 0. Ends are still recorded in partitions, and other jobs read two empty lists |
| Where a job waits | In the placer, like a job without CPU; or before it, like a slot beyond `parallelism` | Before it. The job asks only for as many workers as it has units, so it neither preempts nor reserves for a task that cannot start |
| Order | Wake every waiting job, and let the first win; or a queue by rank | A queue (`ClusterResourceQueue`). Single tasks would otherwise starve a gang |
| What a waiting job keeps | All that it needs; or its next start | Its next start, and nothing while it lacks a worker or needs more than the limit. Otherwise one job with an impossible constraint would idle the licence |

The queue decides only turns. `JobEdit` checks each start against the state, so a lost or stale queue can delay a job but not exceed a limit. A new leader rebuilds it from the jobs' blocked reasons and waiting times.

## Costs and gaps

- A job that needs two units keeps one idle while a service holds the rest for ever. I did not build an expiry like that of reserved workers.
- Each change of the free units visited every waiting job of every resource, which [stalled the leader](bug-N1749-seat-queue-is-quadratic.md) until 0.5.0.
- The sum is derived. Unlike the choice of a device, a start does not recount it, so damage to it in memory could admit too many tasks until the scrubber repairs it.
- No preemption. The victim search is by worker, and a victim for a seat may be anywhere.
- I expected a service that holds every seat to finish a rollout with `max_surge`. It waits, as it does [without a spare worker](bug-N452-surge-without-spare-worker.md).

## Checks

On three real servers, the agent of the only seat's task was paused, its job stopped, and the leader changed. The task printed its last line 9 s later, and the waiting job's task its first after 12 s.
1,300 simulator seeds with devices, a third of them with seats, had no violation; in one, the new checker itself threw on a purged job. `mixed-wave --scale 0.02 --with devices` had none in one run.

# Faulty workers

**Decision.** A worker is faulty when slots of two different jobs have failed on it and then succeeded elsewhere, and no newer
task has succeeded on it. Independently of that, a slot's last attempt waits for another worker.

## The problem

Of two workers of one core, one lacked the program. Eight of ten batch jobs failed. A broken worker is always free, so it
attracts every waiting task, and each used its three attempts there while the healthy worker was busy.

## Why detection alone is not enough

The first proof that the worker is at fault is a success elsewhere. That comes after the first job on the healthy worker has
ended, which may take hours, and the others have failed within 3 s. So the attempts must be protected before anything is known.

| Option | Verdict |
|---|---|
| Do not count a failure until the job has failed on two workers | A bad job runs more often than `attempts` says. |
| The last attempt always waits for another worker | A bad job never fails if services fill the others. |
| The same, with a timeout | Any value is too short for long batch tasks, or too long for a bad job. |
| **Wait only if another worker will have the capacity once its batch tasks end** | Chosen. The planner decides it, and no timer is needed. |

With several broken workers the last attempt went from one to the next: the tests with 2 of 5 and 5 of 20 failed. It now
always leaves its worker, and also avoids every worker whose latest outcome is a failure, if there are at most 64 of those.

## What counts as evidence

| Evidence | A bad job that would exclude a healthy worker |
|---|---|
| Several failures on the worker | Any job that always fails |
| The same revision runs elsewhere | A sharded job with one bad shard, which moves from worker to worker |
| The same slot then succeeds elsewhere | A job whose program exists on one worker only, or that waited for its database |
| **That, from two jobs**; a template's children count as one | None by itself |

A success is a completion, or a service task that becomes healthy. A batch task's start counts only after a failure to start,
because `sh -c missing` starts too. The price of the rule: a worker that fails only one job, or on which other jobs keep
succeeding, is never reported. That job's slots still move away.

The mark is in the worker's record, so planners and a new leader see it. The evidence is in the leader's memory, and is
simply collected again after a failover.

## Excluded, or only a last choice?

As a last choice, a wrongly marked worker would cost no capacity. But in a full cluster it would still draw every waiting job
for one failure. So it is excluded, except for a job that no other worker could run. Such a job's failures count, or it would
never end.

## System jobs

A system task cannot move, so one broken worker failed the rollout and reverted the whole fleet. Once the revision is healthy
on another worker, such a slot now counts as unavailable from before the rollout, for at most a tenth of the slots, or one.

At first the rollout still failed if the broken worker was the first to be updated, so that a bad revision would not exceed
`max_parallel`. But slots are updated in the order of their workers, so that worker failed every rollout. Only a second worker
tells the cases apart. The first failing slot is now exempt too while another is awaited, and no longer counts as a canary, or
`canary: 1` would wait for the progress deadline. The price: a bad revision takes down one more slot, and is reverted after
twice the time.

## A single attempt

With `attempts: 1` there was no last attempt to protect, so jobs failed on a broken worker that was not yet marked. Users choose
that value for work that must not run twice, so only a task that ran nothing may be repeated: one that ended as `START_FAILED`,
was never reported as started, and has no init command or sidecar. The worker reports `START_FAILED` also after those have run.

| Option | Verdict |
|---|---|
| Do not count the first failure to start | A slot without failures forgets its last end when it is placed, so every failure would be the first. |
| Repeat only if another worker matches | Whether a slot is given up would depend on all workers. A repeat on the only worker costs one `delay`. |
| **The limit is 2 while the slot's last end is such a failure** | Chosen. It needs no new field, and the rule for last attempts places it. |

## Left open

A job with `attempts: 1` still fails on a broken worker that is not yet marked if its command starts there and then fails, as
`sh -c missing` does, or if both of its workers are broken. Later such jobs of one task avoid that worker while they fit elsewhere.

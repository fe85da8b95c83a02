# Finding and repairing damaged state

Written after the decision, from the code, the commits and other entries. Only the chosen design was
built: the alternatives were reasoned about, not measured.

## Problem

One stale task count must not fail every plan of a job, and one bad record must not halt apply.
[Effects in the log](effects-in-the-log.md) keeps bad entries out. It does not find a record that is already
wrong, whether on every replica or in one server's memory.

## Choice

**Primary** records are in the log, the snapshots and the digest. **Derived** records (a job's counts, a worker's
usage and its list of slots) are in none of them, so a server can rebuild them without consensus.

| Damage | Found by | Response |
|---|---|---|
| A derived record differs from the primary ones | The scrubber | That server rebuilds it |
| Slots have no job, or a slot has two tasks | The leader's scrubber | A repair transaction purges the job, or stops all but the newest task |
| A job's spec, or a task's worker, is missing | The same | The job is quarantined with its tasks running, until a user submits it again |
| A replica's digest differs from a majority's at one index | The status messages | It leaves service, and reloads a state that a majority has confirmed |
| The records no longer sum to the digest | The scrubber | The same; a server whose peers are no majority stops instead |

Quarantine is for damage whose correct value is no longer in the state. It affects one job.

## The scrubber's budget

The scrubber reads an [immutable state](state-structure.md) on the background thread, so apply never waits for it.

| Pass | Checks | Interval |
|---|---|---|
| Ordinary | The jobs and workers that are not the same objects as in the previous pass | A pause of ten times the pass's duration, from 1.5 to 3 s |
| Full | Everything, so also memory that changed in place | 2 minutes; the first at a random time after 1 to 2 minutes |

Ordinary passes therefore take at most 1/11 of a core while each lasts 300 ms or less. Beyond that, the limit of 3 s
overrides the budget. The intervals have been the same since `2d9b5f2`, and no others were compared.

## Numbers

- In three runs of `damaged-state` at `f2f00f7`, the slowest repair took 2.4, 2.9 and 2.0 s, against a target of 5 s.
  The start p99 was 21.8 to 23.1 ms, and 19.5 to 25.2 ms without damage ([baseline.md](baseline.md)).
- Serializing records for the digest is a third of apply, and 9% of the allocation ([roofline.md](roofline.md#throughput)).
- The scrubber's CPU was not measured by itself. With snapshots, it took up to a quarter of a server's CPU in a
  saturated run of 50,000 workers ([scaling.md](scaling.md)).

## What failed

- **Damage spread before it was compared**: in a snapshot, in a published state, and through a write that overwrote the
  same records on the followers ([simulator](simulator.md#faults-that-it-found), faults 1 to 3); and through a
  source whose majority was out of date ([catch-up.md](catch-up.md#what-failed)).
- **A repair exceeded a log entry**, with 50,000 damaged slots. It now stops at 2 MiB, and the next pass continues
  ([independent check](independent-check.md#findings), finding 11).
- **The scrubber did not run during a reload**, so a derived record stayed damaged for the 32 s without a quorum
  ([real-machines.md](real-machines.md#a-repair-that-waited-for-a-quorum)).

One gap remains: until a full pass, a server can act on a primary record that changed in place. Hashing the records that each
decision reads would close it, and was not built ([simulator](simulator.md#not-covered)).

## A reload that waited for ever

Seed 1336117 was first put down to two voters that disagree. It had three. Server 1 had diverged, and waited for a snapshot. Server 2 had set a corrupt disk aside
without a restart, and asked the leader for a snapshot no older than its state in memory. A new snapshot needs a majority's confirmation, which
only server 2 could have completed, by applying entries again. An intact state needs no such snapshot: the leader's stored one is a base for the log, and
the replay skips what the state has. That change alone makes the seed pass at `3d02ebf`.

Two voters that really disagree did stop, with "no leader has applied its requests". They now say which servers differ, and what to do. The advice names a restart
first, which rebuilds the state from a confirmed snapshot and loses nothing, and `cluster recover` only after that. Restarting by themselves was rejected: a divergence
that repeats would restart both servers for ever. `DivergenceTest` follows both pieces of advice.

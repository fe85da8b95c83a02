# The structure of the state

Written after the decision, from the code, the commits and [roofline.md](roofline.md#throughput), which has the method
and all the figures below. Only variants of the immutable state were measured.

## Problem

Several versions of the state are in use at once. The leader decides against its tip, keeps the state of each entry in flight,
and rolls back a decision that fails. Planners, the gateway, reads, snapshots and the scrubber each need a consistent
version on another thread, while apply continues.

## Options

| Option | For | Against | Measured |
|---|---|---|---|
| **Immutable and structurally shared** (`9bd8cd4`) | Each version is one reference, read without a lock | Every write copies a path, and every lookup follows pointers | Yes |
| Mutable records in flat arrays, with an undo log | Fewer cache misses and less allocation | Rollback, snapshots and planners each need another mechanism | No |
| Immutable between entries, edited in place within one | Fewer path copies | | No |

## Choice

| Records | Structure |
|---|---|
| Jobs, tokens, worker names, idempotency keys | Bifurcan's persistent hash map |
| Workers and renewals by worker id; a job's slots by index | `IntTrie`, a 32-way trie on small, dense keys |
| A worker's slots | Parallel arrays in `WorkerState`: job names, slots, task ids and usage |

`IntTrie` compares two versions in time proportional to their difference, because it skips the nodes that they share. The
gateway, the planners, the controller and the scrubber find the changed workers that way, so apply keeps no list of changes for them.
It was not timed against a library's map.

`WorkerState` finds a slot by reference, without loading each element. A write copies only the arrays that it changes.

## Numbers

For one change of the wave, in a loop of controller and apply without I/O:

| Change to `WorkerState` | Leader's CPU, µs | Result |
|---|---|---|
| Arrays of job names and slots | 88 to 97 | Each placement and report read two cache lines for each of a worker's 31 slots |
| Task id and usage in a third array (`c926d09`) | 65 to 88 | The leader's cost relative to a follower's fell from 1.75 to 1.44; allocation rose from 45 to 48 kB |
| That array split in two, so that an update in place copies only the ids (`58a620b`) | | Not measured by itself |
| Copies of the worker's id, status, incarnation and capacity (`df27e3a`) | 71 to 88, against 76 to 87 in the same pair | About 3%, within the noise |

Lookups in persistent maps take about 15% of the loop's time. Path copies are about half of the 41 kB that a change allocates:
workers' arrays 17%, the job map 16%, the tries 12% and idempotency keys 4%.

## What failed

- **The `throughput` target of 10,000 changes a second.** The cluster saturates at about 7,400. The allocation turns over the
  private cache every 25 changes, and a miss takes over 200 ns, so the limit is
  [memory latency](roofline.md#the-limit-is-memory-latency) and the profile is flat. The estimate is that only the mutable option reaches the target.
- **Copying the worker's fields** was expected to save a tenth.
- **Loading a snapshot** copied a worker's arrays once for each slot. They are now built once ([catch-up.md](catch-up.md#results)).

The garbage also shaped the choice of [collector](garbage-collector.md).

# The structure of the state

Written after the decision, from the code, the commits and [roofline.md](roofline.md#throughput), which has the method
and all the figures below. Only variants of the immutable state were measured.

[Editing in place, cached hashes and deltas](#editing-in-place-cached-hashes-and-deltas) has what was built and measured later.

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
| Jobs, content chunks, idempotency keys | `HashTrie`, at first Bifurcan's persistent hash map |
| Tokens, worker names | Bifurcan's persistent hash map |
| Workers and renewals by worker id; a job's slots by index | `IntTrie`, a 32-way trie on small, dense keys |
| A worker's slots | Parallel arrays in `WorkerState`: job names, slots, task ids and usage. Later a [trie of them](worker-protocol.md#deltas) |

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

## Editing in place, cached hashes and deltas

The estimate above was that 20,000 changes a second need these three. Each was prototyped by itself, in its most favourable form, and
replayed against the same 300,000 changes of the wave's mix on the reference cluster. The figure is the CPU time of parsing and applying one change
with its reports, over twelve intervals in four runs. All variants ran at the same time on a busy machine, so compare them only with each other.

| Variant | Median, µs | Range | Allocation, kB | Log, bytes |
|---|---|---|---|---|
| Immutable, as shipped | 50.2 | 43.5 to 55.4 | 44 | 1,190 |
| Tries and workers' slots edited in place, without the undo log and copies that it would need | 47.5 | 42.0 to 52.7 | 35 | 1,190 |
| The replaced slot's hash is free, as with a perfect cache | 46.0 | 40.1 to 51.4 | 43 | 1,190 |
| Slots hashed field by field, without serializing them | 46.2 | 34.8 to 53.1 | 41 | 1,190 |
| A task's status as a delta | 51.2 | 39.0 to 57.8 | 45 | 985 |

No gain exceeds the spread. I expected 15% from the hashes, which is their share of the profile, but that share is mostly cache misses on the old
record, which the invariant checks then take instead. A delta saves 17% of the log, and no time: apply must build the slot that it would have parsed.

In a real wave at full size, apply was 20% of the samples of the leader's thread, and digests 5%. The rest is reconciling (22%, with its writes),
reports (20%, likewise), placement (14%) and serialization (6%), all flat and led by first touches of a worker or job. So even a free apply would
raise the leader's rate by a quarter, and 8% of it is under 2%. The state stays immutable, and the digest unchanged.
The prototypes are in the commit before "Remove the prototypes of a mutable state".

## Scrubbing in proportion to the change

An ordinary pass visited every job and worker, and rehashed every slot of a job in which one had changed. That was the reason to replace the library's map of
jobs with a trie whose versions can be compared. A pass now reads only what differs from the previous one, on both sides of each slot list, so
an idle server's background thread used 0.6 ms of CPU a second at 250,000 tasks. Under the wave a pass costs about 18 µs for each change.

## The idle cost

Five idle servers with 8,000 workers used 1.46 cores in one sample of 6 s on a busy machine, 0.1 of it for the profiler and metrics: peer connections 0.45, worker
connections 0.44, the replica thread 0.15, log writes 0.11, the gateway 0.09 and timers 0.06. So the cost is wake-ups and system calls, not the state. Each gateway
sent a batch of renewals every 50 ms, and each batch is a replication round. The delay is now 150 ms, which by count halves an idle cluster's
entries, from about 105 to 50 a second with the leader probes. Its effect on CPU was not measured. The worker connections' share is 4,000 renewals and grants a second,
and would fall only with a longer renewal interval, which also delays the detection of a silent gateway.

In the wave's profile the gateway thread had a quarter of the samples of a follower's replica thread. 44% of them were in finding and sending the changed
workers' assignments, and 13% in loading workers' records.

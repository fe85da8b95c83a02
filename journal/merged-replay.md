# Merging a backlog

## Problem

In full-size `mixed-wave`, a server that was killed for 5 or 20 s served again after 8.1 and 8.3 s. It spent 4.1 and 5.0 s of that applying entries: those since its snapshot, of its
downtime, and of the start itself. [Parallel apply](parallel-apply.md) does all the work of serial apply, and more. But most of that work is overwritten within
milliseconds: one change writes its job 7.3 times and a slot 11.8 times, to end with one record and about four slots.

## Options

| Option | Why not, or why |
|---|---|
| Fetch a peer's state sooner | It moves 280 MB instead of 90, makes the peer write a snapshot, and does nothing for a restart of all servers. It was [slower when tried](restart-phases.md). Not built again |
| More threads | Apply takes 110 µs of CPU time for a change in partitions, so 7 CPU-s for 30 s of the wave, in code that is not compiled yet. Not built |
| **Keep only the last value of each record, and write each job once** | Needs to know that no entry in between was rejected |

An entry is rejected for an invariant or a digest that only its own state reveals. A merge skips those checks, so something else must show that they passed:

| Evidence | Why not, or why |
|---|---|
| The last digest matches | A faulty leader predicts the digest of an entry that breaks an invariant |
| A peer's status has a later head | Its chain may have left this one within the run. Only a head inside the run proves anything, so the whole backlog would have to be in memory. After a restart of all servers nobody has one |
| **The entry says so** | The leader already publishes a state only once a second replica has computed it. It now writes that sequence into each entry |

## Design

`ParallelApplier` takes entries that name each other as predecessors, and merges those that the last one confirms. The rest, a few entries, is applied as before.
Each partition merges its jobs' writes (`JobWriteMerger`), and passes the result to the same `JobWriter` as an unchecked write. One task applies all other records in log order, and the index phase is that of parallel apply.
So a new kind of record needs no code here. If the final digest differs, the entries are applied again with every check, which is how a damaged replica still finds out.

Three things are not in the digest, and depend on the writes that were dropped:

- **The last task id** counts tasks that came and went.
- **A worker's assignment version** must rise for those too. Otherwise a worker that has such a task from another gateway would ignore this one's lower version, and keep it.
- **A chunk** may be supplied by one job's write, and in the end belong only to another job. All references are added before any is removed, and missing data is looked up in the whole run.

An entry that deletes a worker or writes the cluster's info ends a run, because events and preconditions read the state right after it.
The log now passes up to 4 MiB at once instead of 256 KiB. A server that keeps up still gets single entries, and checks everything.

`MergeComparison` merges runs of 1 to 127 entries in every test of `core`'s controller and in the simulator, and compares every field with the serial state. Half of the simulated servers also merge whatever they can.

## Results

Full size, on an idle 32-vCPU EPYC virtual machine. One run of each version, with three faults. Seconds from the loaded snapshot until the server has caught up:

| Fault | Before | Merged |
|---|---|---|
| A follower is down for 5 s | 5.0 | 1.3 |
| The leader is down for 20 s | 4.1 | 1.4 |
| All five lose power (the machine is saturated) | 3.4 to 5.3 | 1.9 to 3.1 |
| CPU-s of the replica, partition and encoder threads, in the second case | 11.6 | 4.7 |

The snapshots' ages differed between the runs. 

# Applying entries in partitions

## Problem

With realistic jobs the cluster saturated at 3,200 changes a second. The leader's thread came first. A follower's replica thread took 131 µs
a change, so it would have come next, near 7,600. The same thread replays the log at a restart.

A change of `mixed-wave` is 2.2 kB of log: 5 transactions, 7.3 job writes and 11.8 slot writes. Its profile is flat, and mostly cache misses:
job and slot writes 35%, hashing 22% (half of it the read digest), parsing and sizes 19%, workers' task indexes 13%, contents and keys 7%.

## Design

A job write changes its job, some sums, and three shared indexes: workers' tasks, contents and job links. `JobWriter` makes the first two and
*returns* the updates of the others. The serial applier makes them at once, and partitions make them in an index phase, so both paths share all code that checks or writes.

| Crosses partitions | Handling | Safeguard patch `partition-…` |
|---|---|---|
| Workers' records, cluster info, tokens, and any field added later | The transaction is serial, and ends the run. `PartitionRules` counts the bytes of the permitted fields, so a new field is safe without an edit | `serial-fields` |
| A lost task reads renewals; a child's version reads its template | Serial | `lost-task`, `template-read` |
| Any other read of another partition's job | The fork's state throws | `foreign-read` |
| Keys, audit records, incidents, renewals | No job write reads them, so one task applies them in log order | |
| Task ids | Each write lists its lowest new and its highest id. The join repeats the serial comparison in log order | `task-ids` |
| Workers' task indexes | Eight shards by id, each in log order | `worker-order` |
| Chunks | Partitions compare the versions and verify the hashes. One task changes the store, in log order | `chunk-order` |
| A chunk that an earlier partition of the leader deleted | The join adds it to the later transaction | `deleted-chunk` |
| Usage and charges of namespaces | Each fork changes its own copy, and the join adds the differences, which the trie finds in proportion to their size | |
| Consecutive entries | One run. Each thread sums its digests by entry, so every entry is checked although no state exists between them | `inner-digest`, `read-digest`, `chain` |

The parallel applier can only accept. After any exception or mismatch the serial applier decides, so rejections and their reasons are unchanged. The converse matters more:
it must accept nothing that a serial server, such as one of 0.3.0, rejects. That is why every index gets its updates in log order, even where they would commute on an undamaged state.

That fallback would hide an attempt that always fails. So `ApplyComparison` requires that the attempt succeeds exactly if serial apply does, and compares every field of both states by
reflection. It runs for every entry of `core`'s controller tests, and in the simulator for every committed entry and on each server's own state once damage is injected.

Options that lost:

| Option | Why not |
|---|---|
| Sixteen copies of each derived table | Every read of a quota would sum 16 values. Differences cost only the join |
| The leader resends each chunk with few references, as the prototype did | 13% more log, and wrong if nine jobs drop one chunk in a round |
| A fork starts at an offset `lastTaskId` | A run id is the sequence plus that value, and must not exceed the joined state's |
| Parsing each write in its partition | Needs a second parser that agrees with Protobuf's on malformed bytes |

## Threads cost more than expected

`tiller-bench loop`'s log at full size, 20 changes an entry, on an idle 32-vCPU EPYC virtual machine. The variants replayed it alternately in one JVM; three runs, µs for a change:

| Apply, with parsing | Wall | CPU | kB |
|---|---|---|---|
| 8ce55ee2, in its own JVM | 62, 65, 76 | 59, 62, 74 | 61.6 |
| Serial, before the changes of the next section | 71, 75, 92 | 68, 73, 85 | 61.3 |
| Serial | 62, 66, 72 | 62, 66, 72 | 54.9 |
| Partitions on one thread | 65, 72, 73 | 65, 72, 73 | 54.3 |
| Eight threads for each entry | 56, 60, 65 | 124, 132, 134 | 54.3 |
| Eight threads for three entries, with prefetching | 35, 38, 38 | 105, 110, 114 | 53.0 |

The first row is not comparable with the others, whose JVM held ten states. **The gain is 1.8 times, not the prototype's 3 to 4**, and for one ordinary entry it is a tenth, at twice the CPU time.
A loop of pure arithmetic showed why: a barrier of eight threads costs 200 to 330 µs of CPU time, 30 to 50 for each thread that is woken. The rest is probably records that move between cores' caches.
Five servers on one machine are short of CPU, so the first version, which used eight threads from 48 writes on, was a net loss there. Now:

- A run is parallel only from 256 writes. The log passes up to 256 KiB or 64 entries at once, so a follower that keeps up stays serial, and one that falls behind gets larger runs.
- `ListMapper.sizeForWork` wakes one thread for each 300 µs of estimated work, on the leader too.

At a tenth of the size, on an overloaded machine, in one run, the CPU time over serial apply was 1.49 with eight threads for each entry, 1.20 with sized phases, and 1.18 for six entries.
The sized version has not been timed on an idle machine. Before it, the partition threads of a real server used 0.5 to 0.95 cores at 2,000 changes a second.

The caller works too, and waits only for elements that a thread has begun. That wait counts as idle time of the replica thread, or the server would seem short of a processor.
**A bug in the first version:** a pool thread that started after its call had returned read the size of the caller's list, which had changed. It showed as one exception in a benchmark. The call now copies the list.

Five servers replayed a real log of 0.3.0 (1,688 entries, 41,829 writes) on the partition threads, with no rejection. By an offline count, 95% of its writes are in runs that are large enough.
A transaction that writes a worker, such as a hold, ends a run; that log had 23 entries with one. With one in most entries, apply is serial.

## The work for a change: a tenth less, not half

The same runs, serial. Each change by itself, as CPU time over the row without any:

| Change | CPU | kB |
|---|---|---|
| Hash in a reused buffer, hash a repeated read once, no arrays of prefix sums | 0.91, 0.99, 1.00 | −4.4 |
| Compute a job's request once for a write, not four times | 0.88, 0.98, 0.98 | −0.9 |
| The read digest omits most workers | 0.85, 0.95, 0.95 | −1.5 |
| All three | 0.85, 0.90, 0.91 | −6.4 |
| Prefetch a partition's jobs, slots and workers (6a96517e; removed) | 1.01, 1.03, 1.04 on one thread; 4 to 7% less wall time on eight | +0.4 |

The lowest ratios are from the run with the slow baseline. The leader's encoder allocates 5.7 kB instead of 11.4; its time did not change measurably. The scrubber shares the hash buffer and the request, and was not measured.

What remains is 18 kB of Protobuf's builders and messages, 13 kB of workers' task indexes, and many small items. Not built:

- **Caching each record's hash.** An estimated 15%. But hashing the replaced record is what finds damage before it is overwritten, so the leader could not use it, and each slot would need 8 more bytes.
- **One object for each task in a worker's index.** A write would copy a fifth of the bytes, but each check of capacity would miss the cache for every task.

### What the read digest needs of a worker

It hashed the whole `Worker` for every stop, so that followers reject a stop that a damaged record in the leader's memory has caused.

| Reason | Can the worker's record cause it? | From level 4 |
|---|---|---|
| `JOB_STOPPED` | No | Omitted |
| `UPDATED` | The task's revision is outdated whatever the worker says. Damage can only make its turn come earlier | Omitted |
| `SCALED_DOWN` | Yes: a surplus task that is kept for availability stops at once past its worker's drain deadline. The prototype omitted it | Kept |
| All others | Yes | Kept |

Status and attributes are read from copies in `WorkerState`, which this digest never covered.

## Other work of the replica thread

On real followers at 1,600 changes a second, apply was about 80% of the thread, early plans 5 to 6%, and the tick 5%.

- `ShortLeaseTracker` compared the jobs at every tick, up to 2% of the leader's thread. The state now counts the tasks with a short lease.
- **`EarlyPlanner` stays.** The only thread that needs no hand-off is the HTTP thread, and those used more CPU than the replica thread. They would share one planner, and each plan skipped for contention becomes work for the leader.
- The effective placement no longer builds a message outside the default namespace, so the prototype's other local fix was not needed.

## One persistent hash map

`StringMap`, a wrapper of `HashTrie`, replaces Bifurcan's hash maps and sets. The join needs its comparison of versions, and names that collide in `String.hashCode` no longer collide.
It is not quite as fast, since it hashes the name at each call: a lookup takes 50 ns against 21 among 20 keys, and 285 against 123 among 40,000; a write 149 against 99, and 297 against 318 (one run, overloaded machine).
A change makes few of those. Bifurcan remains for the audit log's lists and two sorted sets.

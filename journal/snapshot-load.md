# Loading a snapshot

## Problem

A restart cannot serve before its snapshot is loaded. Loading applied each record as a transaction on one thread, so every job, slot, chunk and idempotency
key copied a path of a trie that no one else could see yet. With shared content a snapshot also holds a million chunks, whose
references were counted by one lookup and one write each.

## Changes

- Tries are built in one pass, or edited in place until the load ends.
- The snapshot stores each chunk's reference count. The writer checks the counts first, by a sum over the ids that needs no table.
- Parsing, hashing, and building a job or a worker's index are pure, so they run in batches through a `ListMapper`. `core` stays
  free of threads: a server passes a parallel mapper, and the simulator a sequential one. Only the insertions remain in order.

## Numbers

A cold JVM without its trained cache, two runs each, on a machine with a load of twice its cores. The loading thread's CPU time is the
reliable figure, and the wall time is for diagnosis only.

| Snapshot | Variant | Loading thread's CPU, s | Wall, s |
|---|---|---|---|
| Reference cluster, 32 MB | Transactions | 1.2, 1.4 | 1.9, 2.0 |
| | Built directly | 1.4, 1.3 | 2.1, 1.8 |
| | Built directly, in parallel | 0.5, 0.6 | 1.4, 1.6 |
| With six versions of 10 KB, 617 MB | Transactions | 3.7, 4.4 | 4.6, 5.9 |
| | Built directly | 2.4, 3.0 | 3.0, 4.2 |
| | Built directly, in parallel | 1.3, 1.4 | 2.9, 3.8 |

I expected direct building to halve the small case too. It gained nothing there, probably because a cold JVM spends that second in uncompiled parsers.
The parallel load uses 27 to 64% more CPU in all.

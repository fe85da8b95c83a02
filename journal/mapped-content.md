# Chunks in mapped files

## Problem

The jobs' commands, variables and files were 250 of the 800 MiB that a server of `mixed-wave` keeps alive. Every load copied them into the heap, and the collector copied them again.
They were on the disk anyway, in the snapshot's parts.

## Options

| Option | Why not, or why |
|---|---|
| Large arrays, or memory outside the heap | The collector would not copy them, but a load would, and one live chunk keeps a whole array. Not built |
| `pread` for each chunk | Errors would be ordinary exceptions. But a launch reads ten chunks, a full scrub half a million, and an interrupt closes the channel for all threads. Not built |
| An index in the file too, with the changes in a trie above it | A load would not visit the chunks at all. But every state, also the leader's proposed one, would need a new base after each snapshot. Not built |
| Unmap a file when it is unreachable | A replaced part would keep its disk space until the collector next marks the old generation, which in a large heap takes hours |
| **Each chunk refers to its bytes, in the heap or in a part, and moves** | |

## Design

All states share one `ChunkData` for a chunk. It is created in the heap, and moves to the part that the next snapshot writes, once that is durable. `core` sees only an interface for copying bytes.
Each file lists its chunks. When a rewrite has replaced it, the chunks that are still in it, which only old states can refer to, move back to the heap, and it is unmapped. So no read can meet a closed file.

The state budget still counts every chunk, because all are in the heap after a fetch, below feature level 4, and while snapshots fail.

## What a file can do that memory does not

| Fault | Result |
|---|---|
| A part is deleted | The mapping stays valid, and the next snapshot writes everything again |
| A byte changes | Each chunk has a checksum. A worker hashes what it gets, and every other read throws. The next snapshot fails, which now starts a full scrub, and the server reloads its state from a peer |
| The same, when the leader reads it | It throws an `Error`, which ends the server. An exception would quarantine the job, on all servers, for the fault of one disk |
| The same, when a request reads it | The server answers 503 and ends. At first it answered 500, which clients do not repeat elsewhere: on real servers that lasted for 78 s, until the next full scrub |
| A part is truncated, or a page is unreadable | The JVM turns the signal into an `InternalError`, which ends the server; its next start finds the damage. Checksums are computed on copies, because the JVM does not guard its CRC instruction |
| The disk stalls, and a page was evicted | The reading thread waits, and the others at the next collection. The JVM's own code is mapped from files too. Peers treat it as a paused server |

**The cost.** A server used to repair a damaged part from its heap, and now needs a peer. So a sole voter keeps its chunks in the heap.
With one of three servers down, such damage on a second one ends the service until the first returns, as damage in its memory would.

## Results

The full-size state of `tiller-bench loop`, loaded in a cold JVM with a cache of its own, on a busy machine. Two alternate runs, in ms:

| Chunks | Reading the files | Building the state | Merging 60,000 changes | Collector's pauses, in all |
|---|---|---|---|---|
| Copied, as in a fetch | 529, 483 | 910, 976 | 2,224, 2,173 | 497, 522 |
| Mapped | 218, 232 | 972, 859 | 1,777, 1,479 | 332, 312 |

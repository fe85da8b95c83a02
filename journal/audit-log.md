# The audit log

## Problem

Nothing recorded which token changed a job. Events are kept for 16 MiB of log entries, which is a few seconds during a wave,
and a job keeps only its last few versions, and none after a purge. An operator needs days.

## Options

Only the last was built.

| Option | Against |
|---|---|
| Each server appends to a local file | A server that installs a snapshot has a gap, so servers would answer differently, or need a second replication protocol. A backup lacks it. |
| Records in the state, as objects | About 250 bytes each (estimated), so 30 MB for one wave, and all of it for the collector to trace. |
| The same, compressed by each server | The digest covers the stored bytes, and two versions of zlib may differ. Digesting the raw records means inflating all of them at each load. |
| **Chunks that the leader compresses** | The log carries each record twice. |

A record travels in the transaction of its command's idempotency record, so it is exactly as durable as the change, and a retry adds none.
At 16 KiB the leader compresses the open records into a chunk, which replaces them. Apply runs no policy and no compression.

With 400,000 synthetic records (40,000 job names with a Zipf distribution, 12 tokens), a chunk held 306 records and took 0.3 to 0.4 ms to
compress, on a busy machine. A record then took 16.6 bytes at a wave's rate, and 18.6 with seconds between changes. So 32 MiB hold 1.8 to 2 million
changes: 15 minutes of an unbroken wave, or three weeks at one change a second.

The limit is in compressed bytes, because names are the users' choice. All namespaces share it, so one team's flood of changes shortens
the others' history. A chunk for each namespace would prevent that, but quiet namespaces would then keep their records uncompressed.

A search inflates at most 512 chunks for each request and returns a token, so that it holds a scan's permit only briefly.

The record of `task exec` holds the program but not its arguments, and no record holds a value, because `read` tokens see the log.

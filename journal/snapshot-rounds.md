# Snapshots in rounds, loaded by partition

## Problem

Once [the replay was merged](merged-replay.md), loading the snapshot was half of a restart: 2.5 and 2.7 s of 5.3 and 5.5, in full-size `mixed-wave`.
The decoding threads used only 3 CPU-s in that time. The loader met them at a barrier after every 2 MiB, inserted every job and key on one thread, and copied 240 MB of chunks, which the collector then copied again.

Each snapshot also wrote every job and idempotency record, although ten seconds of that wave change a quarter of the jobs, and ten seconds of `large-fleet` 6%.
The first snapshot after a start wrote all chunks as well.

## Options

| Option | Why not, or why |
|---|---|
| A file for each partition, written if the partition has changed | All 16 change within milliseconds. Not built |
| Separate chains of parts for chunks, jobs and keys | Each could be compacted at its own rate, but a snapshot would sync three files, and the store would need to know the kinds. Not built |
| Decode old versions only on use | A job has two or three versions, and its charge and checksum need all of them. Versions are about a fifth of the load's samples. Not built |
| **One chain, in which a part also has the changed jobs and the new keys** | The store, the transfer and the messages stay as they are |

## Design

Format 6 repeats the layout of format 5: a header, contents, records. Each part is one such *round*, with only what differs from the previous one, which comparing two tries yields. The snapshot's own file is the last round, and has
all other records. So one reader serves all six formats, and a new kind of record is still one line in the writer and none in the reader.

- **Loading** first sorts the messages by their first byte, without parsing. Each partition then reads its jobs from the newest message to the oldest, and parses only the first of each name.
  It builds them on a fork of the state, and the join is that of parallel apply. Chunks, keys and the workers' task lists are built by partition too.
- **Keys** only grow until their generation is dropped, so a round repeats the rotations that the state has made.
- **The writer checks what it writes**: the changed jobs against the digest, and the changed reference counts against those jobs. A record that is damaged in memory after it was written no longer fails a snapshot, whose copy is good.
- **A loaded snapshot is the base of the next one**, so a restart rewrites nothing.
- **One round replaces all** once the parts exceed 1.25 times the chunks plus twice the rest.
- Below feature level 4 a server writes one whole file of format 4, which 0.3.0 can fetch. The writer of format 3 is gone, so those snapshots are not incremental while an upgrade lasts.

## Results

The state of `tiller-bench loop` at full size: 46,000 jobs and 539,000 chunks. One run, on a busy machine, on one thread:

| Snapshot | MB | ms |
|---|---|---|
| Everything | 326 | 1,128 |
| 20,000 changes later: the part, and the snapshot's own file | 28, 2 | 228 |

The earlier format wrote about 39 MB of records each time, beside the new chunks. [The restart's entry](restart-phases.md#with-merged-replay-and-mapped-parts) has the times of the load.

## What failed

A test that mutates single bytes of a backup found that the loader accepted some. A message whose first byte had become that of a key was dropped by the next rotation, unread, and had no share in the digest. Dropped messages are now verified too.
A replaced job's message is still not read by a load; the part's checksum covers it.

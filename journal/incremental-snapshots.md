# Snapshots that write only changed content

Parts have since gained [the changed jobs](snapshot-rounds.md), and [are mapped](mapped-content.md).

## Problem

In `large-specs` every server hashed and wrote about 600 MB of chunks every 10 s, although a chunk never changes. On real
machines the snapshot thread took 22% of a follower's Java CPU samples and 6.0 of its 18.4 GB of allocation in a minute.

## Options

| Option | Why not, or why |
|---|---|
| Fewer snapshots for a large state | A restart replays more, and that is already the longest part of it. Not built |
| Chunks outside the heap, in mapped files | States are immutable and shared with readers, so freeing a file needs reachability, and a failing disk would fault the apply thread. It is the only option that lowers the live heap. Not built |
| One append-only content file | A torn append can damage the sector that the previous snapshot ends in |
| **Immutable parts, each the changes since the previous snapshot** | The difference of two tries costs what changed. The store stays ignorant of the content: a body is its parts and then its own bytes |

## Details

- A change is a new chunk, a new job count, or a deletion. Format 2's content section is the special case of changes from nothing,
  so one writer and one reader serve both. Backups and clusters below feature level 3 keep format 2.
- A part is durable before the snapshot that names it. A failed publication deletes nothing, because the rename may have
  happened. The next successful one deletes other snapshots first, and then the parts that it does not name.
- A peer receives the concatenation as one ordinary file, so the transfer protocol did not change. The price is one complete
  write after each fetch. There is one after each start too, because the base of the difference is kept only in memory.
- That base retains deleted chunks, for which the state budget has no reserve, so it is a soft reference.
- The writer still checks the reference counts against all jobs, and the checksums of the new chunks. The scrubber checks the rest.

`IncrementalSnapshotTest` cuts the power at each step, fails syncs, fills the disk, and damages or deletes a part. It failed with
each of these removed: the order of publication, the sync of copied parts, their verification, the rewrite, and the reuse.

## Results

`large-specs` on real machines, where each server has its own disk, with a follower killed. One run each, under a profiler.

| | Before | With parts |
|---|---|---|
| Snapshot thread of one follower: CPU samples, GB allocated | 833, 6.0 | 630, 3.5 |
| Start latency: p50, p99 in ms | 17.9, 71 | 18.0, 73 |
| Live heap, MiB | 1,163 | 1,235 |
| Serving after the restart, s | 19.3 | 28.1 |

I expected the snapshot thread to become nearly idle. A quarter of what remains is the check of the reference counts, and most of
the rest is the 240,000 versions with their lists of ids. Latency on separate machines did not change.

The restart became slower, which I had not foreseen. Before, the source took so long to write that the restarted server had loaded its own
snapshot and was replaying. Now the first chunk arrived early and cancelled that load, and the transfer took 18 s.
[The choice between fetch and replay](catch-up.md#overlapping-the-steps-of-a-fetch) therefore counts content too.

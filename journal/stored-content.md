# Storing equal content once

## Problem

Every version held its whole spec, in memory, in the log and in snapshots. 40,000 jobs with six versions of 10 KB filled
the 4 GiB heap, and the server could not load its own snapshot again. Only versions of one revision shared their template, and
only in memory. Each scaling also serialized and hashed the whole spec three times: for the revision, the digest and the log.

## Options

| Option | Why not, or why |
|---|---|
| Intern `Variable` and `InlineFile` objects | A variable of 50 bytes takes about 170 as objects, so 40,000 jobs of 200 such variables need 1.4 GB before any version. Loading parses them all. Computed, not built |
| Store each version as a delta of the previous one | Smallest for versions, but equal files of different jobs stay separate, and the stored form depends on history, so specs cannot be compared without expanding them |
| One blob for a whole template, by hash | Covers scalings and children without parameters, but not versions that differ in one variable |
| **Chunks by content, kept as bytes** | The packed form is a pure function of the spec, so equality, revisions and history work on it unchanged. The controller never reads `command`, `env` or `files` |

The cost is that `getSpec()` lacks those three fields. Views, dispatch and the gateway call `unpackSpec`. The job views were
converted a few minutes after the rest, and the benchmark's checker reported 18,928 wrong reads in a run in between, which shows
both the hazard and that it is covered.

## Details

- **Boundaries.** Small elements are grouped, and a variable's *name* decides whether a chunk ends after it. With a hash of
  the whole element, a new value would move a boundary in about a third of the changes. Values from 2 KiB are cut by a rolling hash,
  after their length prefix, so an inserted line changes one or two chunks. Bodies below 256 bytes stay inline.
- **Ids** are 128 bits of SHA-256. With 64 bits, a user could search for a chunk with the id of another user's, and read it.
- **References count jobs, not versions.** An update then writes the two or three chunks that enter or leave the job's history,
  instead of about 40.
- **The server that takes a request packs it**, so the leader hashes only the chunks that are new.
- **Chunks are not in the digest.** Apply checks each new chunk against its id, and the ids are in the versions. A CRC finds later damage in memory.

## The upgrade

The first plan was one entry that rewrites every version. It would hash gigabytes on the leader's thread, long enough for the
followers to replace it, and each successor would start again. Instead apply packs an old version whenever it meets one, in an old
entry or snapshot, and stores the difference between the two hashes in `digest_offset`. Old entries so reach their predicted digests,
an old state shrinks as it loads, and the entry that raises the feature level to 2 changes nothing else. An old version's
revision is a hash of its unpacked form, so a new version with equal parts inherits it; otherwise the first scaling after the upgrade would
replace every task.

## Numbers

Three real servers on a busy machine, so the sizes are reliable and the times are not. No tasks.

| Input | Heap limit | 0.1.0 | Now: live heap |
|---|---|---|---|
| 40,000 jobs, six versions of 10 KB that differ in one variable | 4 GiB | Heap full, no restart | 833 MiB; restarts |
| 4,000 jobs with the same file of 240 KiB | 1 GiB | Cluster lost | 29 MiB |
| 4,000 jobs with different files of 240 KiB | 1 GiB | Cluster lost | 1,276 accepted, 361 MiB; see [state-budget.md](state-budget.md) |

In the first row the million chunks took 114 bytes each beside their data: a key, a value, a `ByteString` and a library map's nodes.
One object per chunk in a trie without entries took the same kind of state, with 250,000 tasks, from 841 to 782 MiB.
A change of such a job adds 2.9 kB to the log with its tasks' records, against 1.2 kB for a small job.

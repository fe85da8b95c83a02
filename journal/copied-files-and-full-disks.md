# Copied files and full disks

## Files that another program wrote

**Problem.** The directories of `cluster init` were copied with `scp`, the servers started and acknowledged writes, and all lost power
within 30 s. The founding snapshot then had 0 bytes on every server, and each set its intact log aside. A server synced
only what it wrote itself. The simulator missed it because it seeded its disks through the production code, which syncs.

| Option | Verdict |
|---|---|
| Tell operators to run `sync` | A note is no fix for data loss |
| `syncfs` at start | Waits for every other program's dirty pages, and needs a native call |
| Sync only when the high-water mark is missing | A directory that is copied back to the same path keeps its mark |
| **Sync every file at every start** | Chosen. A clean file has nothing to write |

The log's files are synced through `Disk`, so the simulator checks them; it now starts every founder, and every restored image, with
unsynced names and contents. If that sync fails, Linux marks the pages clean and the retry would succeed without writing,
so a failure first rewrites the file in the page cache. The configuration, the TLS directory and their ancestors are outside `Disk`;
`FileSyncTest` observes those syncs with the flight recorder.

Relatives found by reading: `cluster init` synced its files but not the names of the directories that it created; a secrets key
can be installed while the server runs; a worker's `tls/` can be a copy; and the copy in `discarded/` was not synced before the original was deleted.

**A log without its snapshot** stays in place until the server stores a term, a fetched snapshot or a forced membership.
Keeping it longer is unsafe: a blank server may join another epoch, and a snapshot that ends just before the first kept segment
would revive entries of the old one.

## A revocation on a full disk

**Problem.** Log segments are preallocated, so a full disk still commits a revocation. Each server then failed to replace
`unrevoked-tokens`, and exited, all at once. Every other write already handled its failure.

| Option | Verdict |
|---|---|
| Leave service until the write succeeds | One revocation stops the whole cluster, and a restart still reads the outdated list |
| Preallocate the file and overwrite it | Not atomic, and needs space on a copy-on-write file system |
| Delete the file | A missing file means "nothing was revoked" in every directory of 0.2.0 |
| **Truncate it, and let an empty file mean "trust no token before a quorum"** | Chosen. It needs no space, and also covers a copy that a power loss emptied |

The server keeps serving while its log has room, and repeats the write every second. It creates the file once it has first caught
up, because a disk without free inodes could not create it later. If the truncation fails too, a restart without a quorum
accepts the token for status and metrics, as a server does that was down during the revocation.

Checked with three real servers, each on a full tmpfs of 40 MiB. Version 0.2.0 answered 200 and all three exited. Now they
stayed up and answered 401 to the token; they left service when the segment filled, 517 jobs of 30 KB later; after a kill and a restart on the
full disks the token got 503; and with free space they returned by themselves.

An unreadable file used to be replaced at the first revocation that the server replayed, which may be older than the lost one.
It is now replaced only from a state that has caught up.

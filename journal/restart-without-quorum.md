# What a server knows after a restart without a quorum

## Problem

A restarted server loads its last snapshot, and applies the log only as far as a leader says that it is committed. Without a quorum it still
answers `/v1/cluster` and `/metrics`, and did so from the snapshot: it accepted a token that it had revoked, and reported 0 jobs.
Its gateway would also have sent the snapshot's assignments to a revoked worker key.

## Options

| Option | Verdict |
|---|---|
| Refuse every token until it has caught up | Safe, but operators need the status most when no quorum forms |
| Store the commit index, and replay up to it | Needs a sync before each apply to be exact, and a damaged log is discarded |
| Search the log's tail for revocations | The same gap for a damaged log |
| **Store the remaining tokens' hashes before acting on a revocation** | One synced write for each revocation, and none otherwise |

Until a read barrier has passed once, the server treats a token that this file lacks as unknown (503), reports its counts as null and its
state's metrics as NaN, and sends no assignments. If the file cannot be written, it is [truncated](copied-files-and-full-disks.md#a-revocation-on-a-full-disk).

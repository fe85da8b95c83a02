# N702: on slow disks, the creation of one token deposed the leader

**Found by** an independent test on real processes (by a model), with a preloaded library that delays each sync.
With 250 ms for each sync, one `token create` caused four elections. With 800 ms every task stopped.

**Causes.**

1. Every server wrote `unrevoked-tokens`, with two syncs, on its replica thread.
2. A leader whose replica thread had not run for 320 ms counted as stuck, although the threads of its judges were blocked by the same write.
   [Timeouts that follow the quorum](timeouts-follow-the-quorum.md) fixes that for any cause.

## Options

The write was synchronous so that no server acted on a revocation that its restart would forget.

| Option | Verdict |
|---|---|
| Write on another thread, and publish no later state until it ends | Not built. Grants and all results would still wait for two syncs, and for ever on a stalled disk, while the server reported no lag |
| Write on the scrubber's thread, like `lease-timeline` | Not built. A pass can take seconds |
| **Write on a thread of its own, and delay only the result of the revoking command** | Chosen |

Writes that queue behind a slow one are merged. A stop waits up to 5 s for the last one, and does not interrupt it, because a failed write truncates the file.

**What changes.** The server that acknowledges a revocation has stored it, as before. Another server now refuses the token at once, and stores that within two to four syncs.
If it crashes in between and restarts without a quorum, it accepts the token for the four monitoring endpoints, and shows no totals there.
The same crash had the same result before, except that the server had not yet refused the token.

**Other syncs.** A search of the server for `FileSync`, `PrivateFiles` and `force` found no other on the replica thread. They run on the log's threads, on `background`
(`lease-timeline`, a renewed certificate), during the start, or in offline commands.

**Test.** `SlowTokensFileTest` blocks the write and submits a job. Without the fix, the revocation was never published.

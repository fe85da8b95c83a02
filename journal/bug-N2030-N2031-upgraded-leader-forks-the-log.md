# N2030, N2031: an upgraded leader forked the log of a cluster with a full audit log

**Found by** a model that tested the fix of [N1605](bug-N1605-audit-log-changes-in-place.md) with the released servers.

**How it showed.** A minority was upgraded, the old leader omitted a rewrite from its digest, and the leadership then moved to an upgraded server.

| | Cluster | Result |
|---|---|---|
| N2030 | Five servers of 0.4.0 | No server served again, even after all were upgraded: `it cannot apply the entry` |
| N2031 | Three servers of 0.3.0 | 1,010 of 1,346 acknowledged writes were lost, with no hold and no report |

**Cause.** The new leader's first entry [ends the digest's offset](confirmed-entries.md#the-design), so the old majority rejects it, and continues from the state before it.

- N2030: two upgraded servers of five had confirmed that entry, and acknowledged writes after it. The log then had two confirmed chains, and a replay no longer had the state at which they part.
- N2031: a replay applied the new leader's unconfirmed entry, and followed the old leader's chain as a branch. 0.3.0 writes no confirmations, and the rule for that covered only a leader that had dropped confirmed entries.

**Fix.** An entry that ends the audit offset is treated like one that begins it: nothing is published until a majority has the resulting state, and the state before it is kept.
A replica follows a leader of 0.3.0 that continues from any other known state.

Keeping the offset until feature level 5 would avoid the fork too. But no snapshot can be stored during an offset, so one absent server would let the log fill the disks.

**Cost.** Once in such an upgrade, writes wait for a round of statuses, or until a majority is upgraded. An upgraded leader of an old majority still leaves service, as the old servers do at their next snapshot.

**Tests.** Three in `ChainTrackerTest` failed before the fix: `entryThatEndsTheAuditOffsetNeedsAMajority`, `earlierVersionKeepsItsWritesAfterRejectingTheEndOfTheOffset` and
`leaderWithoutConfirmationsReturnsToTheChainThatARewoundLeaderHasLeft`. The last is a variation that was not seen on real processes. The reruns with both releases, and with three and five servers, lose nothing.

# A replay never drops a confirmed entry

## The problem

A replica judged each entry alone: it applied it, or rejected it and skipped all its successors. That is right only if every apply of an entry
gives the same verdict. [N1605](bug-N1605-audit-log-changes-in-place.md) broke that, and a restart then [lost acknowledged writes](bug-N1606-replay-drops-acknowledged-entries.md).
The next difference between apply and replay would do the same, so the fix must not depend on the cause. And the stored logs of 0.3.0 and 0.4.0
already hold wrong digests, so the corrected code is itself such a difference.

## Options

These were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| Stop at every rejection in a replay | A bad record would halt apply after each restart |
| Skip the checks in a replay | It would apply what a damaged leader proposed and everyone rejected |
| Acknowledge a write only once its confirmation has committed | It is the only way to leave no unconfirmed tail, and costs every write and start a second commit |
| Always reload from a peer | After a restart of all servers no peer has the state |
| Reproduce the old digests exactly | They depend on the history of a list in each process's memory, which no file records |
| **Follow the rejected entries as a branch, and switch once it is confirmed** | Chosen |

## The design

`ChainTracker` sees every outcome. The entries that did not apply form a `Branch`, whose state has their effects without checks.
Three things confirm a branch: a later entry's `confirmed_sequence`, a later leader that continues it, and a peer's status.
A successor that is rejected too begins a child, which needs its own confirmation.
An entry that applies to the main state discards all branches, so a bad record costs what it did.

- **The digest stays the sum of the records.** `DigestOffset` is its distance from the log's digest, so the later entries of the same leader are still verified.
  The next leader's first entry names the true sum, which ends the offset. No format has changed, and no snapshot is stored while there is an offset or a branch.
- **The server may be what is wrong.** It neither publishes nor acknowledges a repaired state until a majority has its fingerprint (`RepairGate`).
  If a majority has another, it reloads as before.
- **If the effects cannot be applied,** the server does not lead, and reports no fingerprint, so that two such servers cannot outvote one that has the entry.
  An automatic epoch was considered here. It would destroy what an operator can still save by running the earlier version, so only a forced recovery goes on.
- **The disagreement can be the other way round.** A server can apply what the others rejected, so a branch may start at an earlier state.
  The tracker keeps the states of the unconfirmed entries for that.

## The unconfirmed tail

An idle cluster commits a barrier every 250 ms, so only the entries of that time before a crash of all their replicas lack a confirmation.
If the replay rejects one, the log cannot tell whether it was acknowledged, or came from a damaged leader. The next leader decides:

| The tail | Decision | Why |
|---|---|---|
| Is undecodable, or contradicts its predecessor's digest | Dropped | No replica can have applied it |
| Differs only in a resulting digest | Applied | It was decided on the same state, and passes every invariant. A damaged leader's entry would have been followed by its successor's within about 100 ms |
| The same with one or two voters | Dropped in an epoch | A leader that finds damage in such a cluster exits with exactly such a tail, which must not apply |
| Anything else | Dropped in an epoch | An entry that breaks an invariant could record a running task as lost |

So two rare faults together can still lose a write, with a hold and a report, and the guarantees list that. A crash of all servers just after a damaged leader's entry can apply that entry, with a report.

## The old digests

`LegacyAuditDigests` accepts an entry below feature level 5 whose digest lacks some of its rewrites of audit chunks, and nothing else.
It needs no confirmation, which 0.3.0 does not write. The fingerprint includes this part of the offset, so old and new servers agree while both follow an old leader.
A new leader rewrites no chunk below level 5, because old followers would get it wrong; the audit log may double meanwhile.

If an old version has already restarted and gone back, its log holds two acknowledged chains. The replay follows the later one, reports it, and begins an epoch if it is the next to lead.

## Runs with the released programs

Three servers with a full audit log of two namespaces and a writer that records each acknowledgement. After the upgrade came further evictions, two snapshots and a restart of all.

| From | Before the upgrade, one server at a time | Acknowledged | Lost |
|---|---|---|---|
| 0.4.0 | Running, an eviction every 10 s | 306 | 0 |
| 0.4.0 | Running, three evictions a second | 793 | 0 |
| 0.3.0 | Running, three evictions a second | 726 | 0 |
| 0.4.0 | Stopped by N1605 | 205 | 0 |
| 0.3.0 | Stopped by N1605 | 760 | 0 |
| 0.4.0 | Stopped, with a snapshot between two evictions | 211 | 0 |
| 0.3.0 | The same | 234 | 0 |
| 0.4.0 | Stopped, and restarted with the old version, which lost 5 writes | 225 others | 0 |
| 0.3.0 | The same | 193 others | 0 |

In the second run, the two old servers left service by N1605 after the first upgrade, and writes resumed with the second, after 7.8 s.

## What is left

An old server can store a snapshot whose chunk changed between its hash and its write. The window is milliseconds, once. That file fails its digest, and the server recovers from its peers as from any damaged file.

## Wrong guesses

The parallel applier first left every state with an offset to the serial one. The simulator's comparison of the two refused that at once, and it now carries the offset.

The first version had one branch, and passed every directed test. Random seeds with a disagreeing replay (from 3,000,000) failed 7 times in 600, and showed four mistakes:

- The successors of a dropped proposal replaced the branch, so its confirmation found no state, and the cluster stopped.
- A confirmation applied the whole branch, including a later bad entry.
- A tail that spanned over 1 s was taken for a damaged leader's. A leader that is cut off proposes for as long, after a follower has acknowledged its entry.
- The number of voters was that after a forced recovery, not that of the entry's time.

With these corrected, 1,700 such seeds pass.

The runs above never made an upgraded server the leader of an old majority with a wrong digest, which [forked the log](bug-N2030-N2031-upgraded-leader-forks-the-log.md).

The state is not all that remembers a lost history. After 0.3.0 had gone back and stored a snapshot, the upgraded cluster timed out every write for about 70 s:
each server's stored timeline still had the lost sequences, so new commands seemed late, and new renewals would have seemed old (N1900).
A server now clears a timeline that is ahead of its state once a read barrier has passed (`ApplyTimelineTest`).

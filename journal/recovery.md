# Recovery from a lost or old disk

This is the design of version 0.1.0. [The consensus core](consensus-core.md#decisions) changed the floor and the confirmation.

## Problem

Raft assumes that a disk forgets nothing. With JRaft unguarded, a wiped voter and two stale ones elect
a leader that lacks committed entries. Keeping the voter silent until it has caught up is not enough:
its *earlier* acknowledgements and votes may still be counted, and one test committed an entry with two
copies of five.

## Options

| Option | Against |
|---|---|
| Remove the server and add it under a new id | Needs an operator and a quorum, and does not notice an old disk |
| Force a new term at every recovery | An election for each reboot, and not sufficient: a candidate that no one reaches can be any number of terms ahead |
| Incarnation numbers in every vote and acknowledgement | More durable state, and JRaft cannot take back a counted vote |
| Expire votes after a time | Safety would depend on a clock |
| **Query the peers, keep a floor, confirm votes** | One more round trip in each election |

The rules are in [docs/storage.md](../docs/storage.md).

## The first design was unsafe

It had no confirmation of votes: with the leader among the answers, the recovering server adopted
that leader's term and went on. `RecoveryModel` breaks that with one wipe among five servers:

1. A leads term 1, and its entry is on A and B.
2. C campaigns in term 2 and gets D's vote.
3. D is wiped. It queries A, B and E, which are all in term 1, and A leads. D adopts term 1.
4. E votes for C, which wins with C, E and D's lost vote. C lacks the entry.
5. D acknowledges the entry, and A commits it with A, B and D.

No choice of answers can prevent this, because only C knows of term 2 when D asks. So the fix is in
the election: once a quorum has granted, the candidate asks those voters whether they still hold the
vote, and counts only those that do. All counted votes then existed at one instant, so whoever
recovers later finds the term. The confirmation writes nothing.

The first implementation confirmed only the first quorum. A leader that hands over and stops can
grant and then be gone, which would cost a whole election timeout. Now each further vote starts
another round.

## What the model covers

Each leader appends one entry. Messages are delayed or lost at will, and servers are symmetric.
Membership changes, snapshots and two servers collecting answers at once are **not** modelled; only
the tests on real sockets cover them.

| Servers | Campaigns | Faults | States | Time | Result |
|---|---|---|---|---|---|
| 5 | 2 | 1 wipe | 429,985 | 3 s | Safe |
| 5 | 2 | 2 wipes | 3,547,611 | 14 s | Safe |
| 5 | 2 | 1 undetected rollback, 1 reboot | 10,621,601 | 47 s | Safe |
| 5 | 3 | 1 wipe | 29,951,511 | 156 s | Safe |
| 4 | 2 | 2 wipes | 301,779 | 1 s | Safe |
| 3 | 3 | 3 wipes | 2,811,089 | 7 s | Safe |
| 3 | 2 | 1 undetected rollback, 2 reboots | 480,887 | 1 s | Safe |
| 3 | 2 | 1 undetected rollback, 1 wipe | | | **Unsafe**: the documented limit |

Omitting any one of nine rules breaks an invariant. Some need a larger case: advancing the term and
confirming votes need five servers, ignoring damaged answers needs two wipes, and reporting the floor
needs two wipes and three terms. Spending the vote is not among the nine, and its necessity was not
checked.

## What the tests on real servers showed

- With recovery skipped, all six disk faults of `RecoveryTest` fail. With the floor removed from
  voting, its floor test fails.
- A server whose metadata file was corrupt restarted at term 0 although its log was at term 2. Alone,
  it then led term 1 and stayed below its own floor. The term is now at least that of the log.
- 30 seeds of `RandomFaultTest`, 20 overlapping faults each, lost no acknowledged value.

These tests delete the mark and replace files. None cuts real power.

## Liveness

An answer reports only a synced position. If it reported the leader's position in memory, a power
loss could leave a floor that no disk reaches, and reporting floors would spread it to everyone.

`cluster recover` could have made one survivor the only voter, as etcd does. Then the operator has to
find the newest log. Instead all survivors run the ordinary recovery with each other, so the floor
selects that log.

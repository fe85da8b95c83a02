# Delayed messages

## Problem

A gateway forwards a batch until it applies, and TCP delivers what it holds when a partition heals. The leader took every batch as current.
An old registration retired the live incarnation, and an old renewal marked a dead worker ready. The simulator had missed both, because its
partitions dropped messages. It now also holds them and delivers them later.

The same cause had three more effects: an old renewal postponed a dead worker's expiry, an old disconnection stopped placements on a live
worker, and a write that its client had given up on overwrote a later one.

## Options

| Option | Why it does not suffice |
|---|---|
| The gateway withdraws old batches | It cannot withdraw those in a socket |
| Order by the worker's request ids | The delayed renewal may be the last that the worker ever sent, and incarnations have no order |
| Timestamps | Leases assume nothing of wall clocks |
| A limit on age alone | Within the limit, an old registration still wins |
| Order by sequence alone | A renewal for a worker that is still `ready` changes no status, yet postpones its expiry |

## Choice

The log's sequence is the clock, in two rules.

1. **Order.** A worker's record holds the sequence of its last change of status, incarnation, attributes or key. A renewal carries the latest
   sequence that the worker had been told, which proves that it was alive afterwards. An earlier renewal changes none of those. For a worker of
   0.1.0 the gateway assumes the last sequence that it sent.
2. **Age.** The leader ignores renewals and refuses commands that a server accepted before an entry that applied 4 s ago. It reuses the timeline
   that servers keep for lease expiry, so a new leader knows the ages too. Time without commits does not count, so an election expires nothing.

The age counts from the gateway's receipt, not from the worker's sequence, which is a renewal interval older. Otherwise an overloaded cluster would discard the
renewals that it most needs. Reports and disconnections of an old batch still count: the first are ordered by their numbers, and the second by request ids.

A live worker can lose the race of rule 1, when one gateway reports its disconnection as it renews through the other. The gateway then sends
the current sequence and asks for a new renewal, which costs one round trip, or for an old worker up to 2 s.

`DelayedMessageTest` has a case for each effect.

## Age in time

Rule 2 failed when the log stood still. With the leader and one more of three servers paused, a write got 504 from the third, and later overwrote
its successor. In seed 1150680 a removal that was 5.3 s old undid an addition: the sequence of its acceptance was still current 2.8 s before.

| Option | Why or why not |
|---|---|
| Commit an entry on a timer | Nothing commits without a quorum, which is when it matters |
| The leader hands out a ticket for each command | A round trip for each command |
| A deadline by the wall clock | Nothing else assumes synchronized clocks |
| The leader's monotonic clock, from its latest status | Chosen. A server learns of a leader from a status, so it has a timestamp before its first copy, also after a failover |

A copy carries that timestamp, and for how long the origin had held the command when the timestamp arrived. The status was sent before it arrived, so
the sum is an upper bound of the age; normally it is at most 40 ms too high. The origin does not extrapolate the leader's clock forwards,
because a fast clock would then make an old command look new. The sequence rule stays beside it: 0.2.0 sends nothing else.

We assumed that a leader of 0.2.0 would ignore the new fields. A mixed cluster of real processes showed otherwise: that leader recognizes the copies of a membership
command by their equality, so it queued each copy again, and refused one as delayed. It now gets no timestamps.

The timestamp alone was not enough.

- **An early "unknown".** A server without a quorum gave up a membership command after 1 s, while its copies stayed valid for 4 s. A refusal of one copy
  also ended a command whose other copies were valid. Now only the origin's timeout of 5 s gives that answer.
- **Renewing.** The first design renewed a membership command's timestamp for as long as its connection was open. But the shipped client leaves the losing
  request of a hedge open, so that copy could have run two minutes later, under another leader. A renewal now only keeps a command in the leader's queue,
  where its order is already fixed. To enter the queue it must be young, counted from its acceptance.
- **A paused origin** found the request in its socket when it resumed, and took it as new. It now refuses requests until its timers have noticed the pause.
- **Renewals** had the same flaw, and count from their receipt by the gateway. A leader whose clock is ten times too fast finds a renewal late
  after 0.4 s. A gateway therefore counts a refusal of renewals that are younger than 2 s toward a stall.

Not covered: a request that is delayed between the client and a running server, and a leader whose monotonic clock stops, as in a suspended machine.

**The simulator had no client that gave up**, so none of its writes could be late. Some now make one attempt. An entry can commit long after its decision,
so `LatenessChecker` does not compare times of commits: it fails if a write follows in the log one that began after all its attempts had expired.
With that, 8 of seeds 0 to 5,999 fail at `3d02ebf`.

Three real servers in two network namespaces ran the case of the 504 once for each mix of versions. The old write won if the leader or the origin was of 0.2.0, and not if both were new.

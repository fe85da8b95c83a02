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

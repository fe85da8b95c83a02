# Leases through the log

## Problem

P3 says that a slot never has two live copies, and F3 that no single node's word evicts anyone.
Nomad keeps heartbeats in the leader's memory: its TTL grows with the fleet (170 to 330 s at 8,000
nodes), a new leader grants 300 s more, and a paused follower got 702 healthy tasks replaced in our
peer measurement. etcd has had a stalled leader acknowledge renewals and then expire the same leases.

## Options

| Option | Against |
|---|---|
| Heartbeats in the leader's memory (Nomad, KRaft) | One clock decides. A new leader must assume a full lease, and an old one can still grant |
| Gossip | One slow member accuses healthy ones; this is F3 itself |
| **Batched renewals in the log** | Log traffic and fsyncs on an idle cluster |

In the log, a renewal and a loss are totally ordered, so whichever comes second sees the first. A
renewal is a packed worker id, about two bytes. Gateways hold renewals for up to 50 ms, so an idle
cluster writes on the order of a hundred small entries a second whatever its size.

The measured price, in `idle` at `f2f00f7` (8,000 workers, no job changes), is 1.9 cores and 4.1 MiB/s of
disk writes over five servers. That is all that the servers do when idle; the renewals' share was not separated.

## Attestations name a sequence, not a worker

In the first design, each server was to attest each expired worker. That is a message per worker and server
when a rack fails, and a stale attestation needs its own expiry rule. Instead a server attests
"I had applied sequence S at least D ms ago", for the few values of D that the leader asks for. It
rides on the 40 ms status message, serves every worker whose last renewal is at or before S, and never
becomes false. Apply compares S with the worker's last renewal in its own state, so "no later renewal"
and "a majority agrees on the elapsed time" are one check.

A server withholds attestations for 5 s after a leader change, a pause of its own, or 2 s without a
passing read barrier. Workers could not renew in such a time through no fault of theirs.

Servers are trusted not to forge each other's attestations or workers' reports. The check protects
against wrong clocks, pauses and bugs in one server, not against an attacker who owns the leader.

## Assignments are self-contained

Deltas need a base version per connection, and go wrong when a worker has two connections: a task
that was added and removed between two versions is never removed. Each assignment instead lists the
ids of all live tasks (about 130 bytes for 31 tasks) and the full spec only of those whose start is
not recorded. The gateway keeps no history, and any gateway can take over in one message. Changes
that ask nothing of the worker, such as the record of a start, are not pushed; they ride ahead of the
next grant. That halves the messages per placement.

## Incarnations

A new supervisor retires the old incarnation with its last renewal sequence, in the worker's record.
Marking each orphaned task instead would rewrite up to thousands of slots on each crash, and one
"superseded at" field would be pushed forward for ever by a crash loop. A retired incarnation is
admitted again only while the worker is down, so two clones never displace each other in a loop, and
the survivor recovers without an operator if the other dies.

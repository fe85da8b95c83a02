# Shards of the gateway

## Problem

In `mixed-wave` at 2,000 changes a second, a server spent 51 to 79 µs a change on its one gateway thread, and 118 to 188 µs on at most two threads for workers' I/O.
Extrapolated, both saturate at 10,000 to 13,000 changes a second, whatever the number of cores. Every message also changed threads, in each direction.

## Design

A worker's name selects one event loop, which has all its connections and runs the shard with all its sessions. A server has one such loop for every four cores, up to eight.

| Option | Verdict |
|---|---|
| Shards on threads of their own | Keeps a hand-off and a wake-up for each message. Not built |
| Shards by connection | A worker's new session must replace its old one in the index, and a close must be ordered with the next renewal. Not built |
| The replica wakes every shard | Up to eight system calls for each entry, on the thread that limits the cluster. Not built |
| **The replica wakes the gateway thread, which wakes the shards whose workers changed** | A start has as many hand-offs as before |

The shards divide a server's limits on batches in flight and on probes. They share the record of ignored renewals, because a grant in any shard shows that the leader works.
Renewals that wait for a batch leave at multiples of 150 ms, so all shards send them in the same tick.

Netty runs queued tasks for up to 1 s before it polls the sockets again. A shard whose pushes keep arriving would read no renewal for that long, so the loops poll every 10 ms.

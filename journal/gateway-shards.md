# Shards of the gateway

## Problem

In `mixed-wave` at 2,000 changes a second, a server spent 51 to 79 µs a change on its one gateway thread, and 118 to 188 µs on at most two threads for workers' I/O.
Extrapolated, both saturate at 10,000 to 13,000 changes a second, whatever the number of cores. Every message also changed threads, in each direction.

## Design

A worker's name selects one event loop, which has all its connections and runs the shard with all its sessions. A server has one such loop for every four cores up to four, and beyond that one for every eight.

| Option | Verdict |
|---|---|
| Shards on threads of their own | Keeps a hand-off and a wake-up for each message. Not built |
| Shards by connection | A worker's new session must replace its old one in the index, and a close must be ordered with the next renewal. Not built |
| The replica wakes every shard | Up to eight system calls for each entry, on the thread that limits the cluster. Not built |
| **The replica wakes the gateway thread, which wakes the shards whose workers changed** | A start has as many hand-offs as before |

The shards divide a server's limits on batches in flight and on probes. They share the record of ignored renewals, because a grant in any shard shows that the leader works.
Renewals that wait for a batch leave at multiples of 150 ms, so all shards send them in the same tick.

Netty runs queued tasks for up to 1 s before it polls the sockets again. A shard whose pushes keep arriving would read no renewal for that long, so these loops poll every 10 ms.

## What failed

- **Every shard compared the states itself**, so each of eight visited every changed worker. The gateway thread now compares them once, and wakes a shard only for a start or stop that it must send.
- **I first gave every transport the 10 ms.** A simulated fleet does its work while it reads, and with a saturated loop that leaves too little for its timers. Two runs on an overloaded machine lost leases
  (301 and 18 tasks) with that version. That this was the cause is a guess; the fleet has Netty's default again.

## At full size

`mixed-wave` on one 32-core machine, with a kill of the leader afterwards. CPU ms a second, for all five servers, over 9 s at 2,000 changes a second. The runs alternated. *Before* is `8ce55ee2`, whose third run
exceeded its timeout while it trained its cache on a host that withheld CPU. *After* is `295db426`, which also has the [deferred assignments](deferred-standby-assignments.md), the [handover](leader-offload.md), parallel rounds and apply, and promises.
So the table does not give each change's own gain.

| | Before | After |
|---|---|---|
| Workers' loops and the gateway thread | 3,923; 3,962 | 3,944; 3,728; 3,755 |
| The gateway thread of one server | 200 to 222 | 84 to 96 |
| One loop for workers on a follower, the mean | About 270, of two | About 175, of four |
| HTTP | 1,409; 1,354 | 1,496; 1,434; 1,524 |
| The leader's loops, gateway thread and HTTP | 1,289; 1,403 | 769; 819; 639 |
| The leader's `peer-io` | 648; 624 | 580; 646; 571 |
| CPU-seconds per 1,000 placements, with the failover | 2.36; 2.40 | 2.66; 2.41; 2.48 |
| The median start at 100 changes a second, ms, by second | 7.6 to 9.2 | 7.8 to 10.8 |

**The total did not fall**, and the target of a third less is missed. I expected a quarter less on the workers' side from the deferred assignments and the saved hand-offs. The likely reason is that four loops
sleep and wake more often than two; that was not measured. A message to or from a worker costs about 60 µs at this rate, of which building it is a small part.
A limit of 25,000 changes a second is not shown either. Scaled linearly, a loop for workers saturates at 11,000, the leader's `peer-io` at 6,500 and a follower's HTTP loop at 5,500, but most of those costs are
wake-ups and entries, which do not grow with the rate. A saturated HTTP loop takes [147 µs for an update](cost-of-io.md), so one client with four servers can send about 27,000 a second.

# Sharing the API

## Problem

Every limit outside the leader was one counter for all users: 1,024 writes, 10,000 requests, 64 MiB of bodies, 128 long polls, 1,024 log reads.
Whoever came next got the 429, not whoever had filled the limit. The limit on writes also fell while answers were slow, for everybody. On three servers, 3,600 connections of plain writes delayed another namespace's job by 5.6 s.

## Two rules

A [fair queue](fair-queue.md) suffices only where the resource is soon free again. A long poll, a stalled upload or a hanging registry holds its permit for
many seconds, and nothing can take it back. So `PermitPool` has two rules.

- **What a flow may hold** (`CapacityShares`): twice what remains free, and its namespace eight times, both multiplied by the weight. A flow
  alone gets two thirds, and some is always left. This is the dynamic threshold of switches with shared buffers.
- **Who goes next:** the fair queue, which charges units times the time for which they were held.

| Option, not built | Why not |
|---|---|
| The capacity divided by the active flows | A flow that came first holds everything, for as long as it likes |
| A fixed quota for each namespace | It wastes the quotas of idle ones, or their sum exceeds the capacity |
| Eviction when another flow arrives | It breaks requests that were accepted. It is used only for connections, whose flow is unknown when they are accepted, and for stalled responses |

## What else a flood takes

- **The event loop.** 720 connections whose requests take 50 µs make a pass of 36 ms (computed), whatever the permits say, and invalid requests need no permit. Each loop now
  works in slices of 0.5 ms in fair order, and polls its sockets between them. TLS handshakes left the loop.
- **Refusals.** A client that retries at once turns a quick 429 into a busy loop. A write waits up to 0.9 s for its permit, and no 429 leaves sooner than 0.2 s after its request.
- **Bodies are read before a request waits.** Pausing would save memory, but a paused HTTP/2 stream keeps its part of the connection's window, which admitted streams need.
- **Successors.** One takes an ordinary permit only after its predecessor has one on that server, or is decided. The others use a second pool, for which nothing
  waits. Letting an awaited predecessor bypass the queue was simpler, but a server does not know what the successors on other servers await.
- **Scans** take seconds, so a flow that has none running gets one of two extra processors.
- **Read barriers** lost their limit. Concurrent reads share a barrier, and the requests in flight bound their number.

The metrics of the shares first showed every namespace's name to any token. The test that tries each route with another team's token found that.

## The write window

`wave --with flood` on real machines, one run each. Start latency is p50, p99 and maximum in ms. The wave alone had a p99 of 36 to 50 ms on those machines.

| Version | Wave | Probe | Flood's jobs and secrets a second |
|---|---|---|---|
| Pools; the leader's queues fair, each by itself | 1,056, 12,792, 35,306 | 106, 3,178, 3,309 | 8,371 and 75 |
| The same, and the flood limited by hand to 16 permits a server instead of 512 | 19, 97, 319 | 21, 81, 171 | 4,725 and 45 |
| Pools; one share of the leader for all of a flow's work (other machines) | 27, 116, 426 | 29, 114, 185 | 14,685 and 100 |

**The target of 30 ms at p99 is missed, and that of 500 ms at most is met.** Permits alone did not protect the wave: in the first row it waited in the leader's queue.
A small window does nearly as well as the leader's shares, for a third of the flood's throughput, and does not reach the target either. It was an experiment that named the flood's namespace, and was never merged. A real version
must tell a flood from a wave that has a backlog after a fault or on a slow network, and a wrong verdict would keep that backlog from draining. So the window is static: 512 permits, of which a write takes one and another for each 4 KiB.

**The first three runs measured the benchmark.** With and without the pools they had a p99 of 12 to 21 s, although no server thread was half busy. The JDK's HTTP client took all
eight cores of the replayer for 3,900 connections, and starved the wave's client in the same process. The flood now runs on two Netty threads. There is therefore no valid figure
for the code before the pools, and the gains of the slices, the handshakes and the delayed refusals were not measured apart.

## Limits that the pools missed

These were found on three servers and one worker, with one namespace that floods and one that probes, and by reading the code.

- **Log reads were bounded in number, not in bytes.** 300 readers of one task closed the worker's connection, and 14 of them timed out. The server counted each
  256 KiB answer toward the 4 MiB that may wait for its gateway, which those answers never reach. Exempting them is not enough: a flow's 682 requests can ask for 170 MiB,
  a worker's connection holds 32 MiB, and renewals queue behind that. So 32 reads run at a time. The price is that 21 reads of a silent worker delay that token's other log reads by 5 s.
- **Unread responses.** A flow over its share closed the oldest response of any flow, and unread answers of writes could take the memory of every read. The two kinds now have
  separate budgets, and the victim is the flow that holds the most.
- **A fair wait makes a write late.** A command's age counts from its submission, which follows up to 68 s of registry lookup. A client gave up after 1 s and stored another
  image; the first write then replaced it. A server now submits nothing for a client that has left. Counting the age from the request would fail every lookup of over 4 s.
- **A shared lookup was older than its request**, and returned the digest from before the client's push. A request now waits for that lookup and shares the next one, as with
  read barriers. An outage is shared at once, or a hanging registry would take 16 s. One lookup for each request would send a wave's rate to the registry.
- **Events.** After 6 s of another namespace's large jobs, a quiet namespace's cursor got 410. Dividing the 16 MiB among namespaces would shorten a wave's few seconds further, so
  entries that leave it go to 4 MiB of equal parts. An entry stays whole, because a cursor counts its events, so a namespace also pays for the others' changes in its entries.

# N703: excluding slow servers left workers without a connection

**Found by** an independent tester (a model). 50,000 workers joined ten servers on shared virtual machines. Eight servers were excluded as slow, 31 times in all and up to four at once.
The others filled their 17,952 connections, and some workers had none after three minutes. That run was not repeated; everything below is at small scale.

## Three causes

1. **Exclusion ignored the others.** "A majority of the voters stays in service" bounds nothing for non-voters: in the simulator all five of five left at once. Each exclusion makes
   the server's workers open a connection elsewhere.
2. **The limit was first come, first served.** A worker's third connection kept out another worker's first.
3. **A refusal caused no backoff to speak of.** An attempt that failed within 900 ms counted as free, although the server refuses only after the handshake. This was not in the report; it showed in the counts below.

## When a server may leave

`ExclusionLimit` computes how many connections each remaining server would hold. That must not exceed the smallest of their limits, which they now report, or twice a server's share when all serve.
For the tester's cluster it permits one exclusion. A cluster of voters whose limits exceed the number of workers is never restricted.

| Choice | Why |
|---|---|
| Count all connections, not one for each worker | With one each, seven of the tester's ten servers could leave. An exclusion that costs other workers their standbys does not help |
| Twice the share | A limit of a million open files would otherwise permit any number. Two is the smallest whole factor that restricts no cluster of voters |
| An excluded server returns when the room is gone | Servers decide alone, so several can leave within one report. Those with higher ids return with the next one, before any worker has reconnected. The same rule covers a crash and a growing fleet |
| A server counts as excluded for 128 s after its return | If slowness follows the load, the same server relapses, with its own doubling backoff, and the exclusion does not move through the cluster |
| Peers apply the rule before they offer to take over a slow server's workers | The primaries would otherwise move without an exclusion |

The first version also remembered the exclusions that were undone at once. Servers that had left together would then have blocked each other for 128 s, and left together again. I saw that on rereading the test, which allowed zero exclusions; it now requires exactly one.

Not chosen: a backoff for the whole cluster, as for leaders. It would delay the exclusion of the third really slow server in a row, also in clusters that have room.
The cost of the rule is that a slow server stays in a cluster without room. Its workers have other paths, and clients avoid it by their own probes.

## Who gets a connection

A connection's role shows only in its first `Renew` or `Standby`. So `WorkerConnectionLimit` admits a few beyond the limit, and closes the newest standby once one has a role. If the new connection is a standby, that is itself.
A flag in the registration would decide a round trip sooner, but workers of 0.3.0 would never displace anything.

The server first sends `ConnectionLimit`. A worker then postpones all attempts that no lease depends on, rebalancing included, for 16 to 32 s, doubling up to 256 s.
A backoff for each server was rejected by arithmetic: with ten servers a worker would still make a handshake every 11 s.

## Results

Five real servers with 420 connections each, on loopback. 720 simulated workers fill them, 80 more start, and then one server is killed. Single runs, on a loaded machine.
Connections a second are all that the kernel accepted, in intervals of 10 s, and include 0.6 of the measurement's own.

| Servers, workers | Ready of 800 | Connections/s after the 80 | Ready after the kill | Connections/s then |
|---|---|---|---|---|
| 0.3.0, 0.3.0 | 720 | 26 to 45 | 717 | 98 to 184 |
| New, new | 800 | 36, then 7 to 12 | 800 | 9 to 35 |
| New, 0.3.0 | 800 | 30 to 53 | 800 | 69 to 118 |

One of the same servers is stopped for 85 of every 105 ms, for 20 s:

| Version, workers | Exclusions | Most connections of another server | Connections/s |
|---|---|---|---|
| 0.3.0, 640 | 3, and 2 of other servers at some time in the run | 420 | 16 to 45 |
| New, 640 | 0 | 393 | 1 |
| New, 300 | 1 | 249 | 24 for one interval |

In the simulator, 60 workers on five servers with 18 connections each made 3,346 handshakes a minute before, and 34 after.

## What remains

- **Workers of 0.3.0 ignore the message**, and in that simulation make 8,272 handshakes a minute, more than before: the server's answer resets their backoff. Answering "not serving" at first, or closing late, would slow them,
  but would also delay the workers that have no connection. It lasts until the workers are upgraded or the limit is raised.
- **N810.** Handshakes in progress count against no limit. With 560 open files, `accept` failed with "Too many open files" in all three runs of the first table. No server stopped. The reserve was 140 files there, and is 2,048 from 8,192 up.
  `WorkerListenerTest.unfinishedHandshakesCountAgainstTheLimit` is expected to fail. It shows the cause with idle sockets, and skips itself if it ran for so long that they may have timed out.
- A server that is only far away was still excluded, if there was room. It [now serves](distant-server.md).

**Tests.** `ExclusionLimitTest` (six cases) and `ConnectionLimitTest.workersWithoutAConnectionDisplaceStandbys` in the simulator failed with the old rules.

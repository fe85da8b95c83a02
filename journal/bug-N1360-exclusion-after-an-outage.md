# N1360: a healthy server stayed out of service for 64 s after its second outage

## Problem

In [a check on real processes](storage-and-lease-check.md), a server resumed from a pause of 3.6 s, served for 0.2 s, and was then excluded as slow for 64 s.
That run had four exclusions, each within 0.8 s of the end of a pause or a partition. Two were of one server, so the second counted as a *relapse*, which is meant for a server that is slow only under load.
One follower that was cut off 16 times for about 3 s was excluded three times, once for 65 s.

## Cause

A build that logs each probe showed that the verdict is right after a partition. Each connection resumes at its own retransmission timeout, so round trips of 3 to 6 s persist for up to 3 s after the first report.
That build reproduced no exclusion after a pause, in five tries at a lower load. I assume that the server needed 0.4 s for the backlog in its sockets.

The slowness ends within 2 s of the exclusion, so [the rule of N1180](one-probe.md#a-second-look) took the exclusion for its cure.

## Options

| Option | Verdict |
|---|---|
| No exclusion for 3 s after an outage | The server is slow then, and clients would wait for it. Not built |
| Slowness that begins out of service is no relapse | In one of the four cases it may have begun after the server served again. Not built |
| Reuse `isCatchingUp` | It ignores pauses, and holds after an isolation of 160 ms, which load can cause. Not built |
| **An exclusion within 3 s of an outage is no relapse** | An outage is 1 s in which the server hears no majority, whether it is paused or cut off |

The cost: a server that is slow under load, and also pauses for over 1 s each time, returns after 2 s instead of 64.

## The test

Pauses and partitions of 0.7 to 6.2 s excluded no server in the simulator, with or without its streams' backoff. So `NoisyClusterTest.serverThatIsSlowAtTheEndOfEachOutageReturnsSoon` delays the server's packets for 1 s after the outage.
Both of its cases failed before the change.

On real processes, a follower was paused for 2 s and then lost 15% of its packets for 1.3 s. Before the change it served 4.4 s after the first pause, and 66.5 s after the second. Now it serves within 4.5 s after each of four. That is one run of each build.

# Slow servers

This is the first design. [The health table](health-table.md) keeps its signals and backoffs, and replaces its messages and its transfer.

## Problem

The detectors knew only alive and silent. A leader whose packets took 100 ms longer stayed leader, and jobs waited up to
11 s.

## What is measured

| Cause | Signal | Why not something simpler |
|---|---|---|
| Network | The round trip of a status, from an echo of the sender's clock | Silence counts one pause of the collector as many slow samples. An echo counts it once |
| Disk | The duration of the last append, which each server reports | The age of the current write is below the threshold half of the time |
| Processor | The replica thread's busy time divided by its CPU time | Queue delay and utilization rise under overload too, and then every leader looks slow |

A peer is slow if its round trip and write take more than 30 ms and four times those of the peer that completes a quorum,
or if its thread's ratio is three times that peer's. A slow sample adds 2 to a score and a good one subtracts 1, so 240 ms
of slowness suffices, and so does slowness in more than a third of the samples, as under packet loss.

The ratio does not see a processor that merely runs at a low frequency. Such a follower is still caught by its lag.

## Who decides

Each status lists the peers that its sender finds slow. A server takes itself out of service when a majority of the
voters, all of them serving, list it. That reuses the path of a lagging server: it gets no clients, workers or
evaluations, and as leader it transfers leadership. A minority's reports exclude no one, and a majority stays in service.

It returns after 2 s without such a majority, and each relapse doubles that, up to 64 s. If the successor of a slow leader
is found slow within 5 s, it stays: the cause is then the load. The first version missed that case in the simulator,
because it looked for the slow leader once per tick, and a transfer takes less than one.

That tolerance had no end: a successor that was slow for a moment stayed for as long as it was later slow, unless it had been well for 64 s. It is now a backoff
of 2, 8, 32 and 128 s for slow leaders in a row, and ends early after 4 s without a report. In the simulator, slowness that follows the leadership moves it 4 times in
169 s instead of once; doubling would move it 7 times. That is the price of replacing a successor that really is slow within 2.5 s.

An exclusion now also needs room on the other servers; see [N703](bug-N703-exclusion-fills-other-servers.md).

## Results

`slow-leader` at a tenth of full size, one run, on a shared machine with a load average of about 70. These are for
diagnosis only.

| Fault | Out of service after, ms | New leader after, ms |
|---|---|---|
| Sends take 100 ms longer | 398 | 589 |
| Each sync takes 50 ms | 365 | 420 |
| The replica thread runs at a fifth | 362 | 377 |

The worst start took 578 ms. There were three elections, and no other server was excluded, despite the load.

**At full size the target is missed.** One run on a dedicated machine had a worst start of 18.4 s, and a p99 of 1.3 s from
2 s into the worst fault. It had three elections, one for each fault, and no violation. Which fault caused the wait, and why,
was not established.

## Two servers at once

`two-server-loss` at a tenth of full size had a worst start of 3.3 s, against a target of 1.5 s. Requests were answered
within 0.4 s. The rest is presumably the tenth of the workers whose two gateways were both lost: they notice only at their
next renewal, up to 2 s later. A third connection or a heartbeat from the gateway would shorten that. Neither was built.

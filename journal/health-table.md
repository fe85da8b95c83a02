# The health table

[One probe](one-probe.md) has since replaced its causes of slowness and its network modes.

## Problem

On ten machines, a write waited about 530 ms when the leader died silently, and a leader that lost 15% of its packets stayed leader.

- A majority found a server silent after 160 ms, but the election waited for its own timeout of 300 ms or more.
- Statuses were sent and read by the replica thread, so a round trip included two queues, and a stuck thread looked like a dead machine.
- A slow leader was replaced only by its own transfer, whose messages take the slow path.
- Fast retransmission hides most losses from the round trip.

## Design

`PeerMonitor` runs on the consensus thread, which receives the peers' messages. It keeps one `HealthTable`, and `HealthPolicy` decides from it.
[The architecture](../docs/architecture.md#failure-detection) has the thresholds.

**The followers replace the leader, whatever its fault.** A follower that finds the leader silent or slow, and sees a majority report either, starts the pre-vote.
The two findings count together, because packet loss shows as a silence on one link and as retransmissions on the next. The leader need not send anything.
For up to 150 ms these followers also drop its entries, which would outdate the candidate between its pre-vote and its vote.

**The successor** is first in an order that all servers compute from the same reports: fit to lead, longest uptime (in classes up to 40 s), shortest delay to a quorum, id.
A follower that refuses a pre-vote for an older log campaigns at once.

**Loss** comes from `TCP_INFO`, every 20 ms. Only the sender sees a loss, so each server reports the loss on its link that completes a quorum.

| Option | Result |
|---|---|
| Only shorten the election timeout | Not built: it helps only against silence, and would be a second silence detector with the same threshold |
| Send the existing status from the consensus thread | Not built: a repeated status would move the leader's record of a peer's head backwards, and 0.2.0 takes any status as a sign that the replica thread runs |
| The slow leader transfers as well | Built first, in "Judge the servers' health on the consensus thread, and replace a faulty leader by pre-vote". Removed, except beside 0.2.0: it races with the followers' election, and a slow server has the oldest measurements |
| Retransmissions divided by segments | Built in the same commit. Writes into a stalled socket dilute the ratio: in the simulator a lossy leader cost up to 1,140 ms. Counting a stall on a busy link, and at most 16 segments for each sample, gave 255 ms |
| Count every stall as a loss | A uniform loss of 2% then excluded a server of an idle cluster. Counting only stalls of busy links costs up to about 200 ms in the simulator, whose load is light |
| Keep the timeout for silence at 160 ms if the peer reports 1% of loss | The worst of 150 seeds fell from 1,030 to 725 ms. Not kept: a network with that loss would lose its protection against collection pauses |

## What each part gains

`MinorityRun`, seeds 0 to 299: five servers, round trips of 3 ms, 200 writes a second, 20 seeds for each fault of the leader, half of them with a faulty follower too.
Each cell is the median and the maximum of the seeds' slowest acknowledgement, in virtual ms. Each column removes one part.

| Fault of the leader | All | No election by majority | No loss signal | Entries not dropped | No early campaign |
|---|---|---|---|---|---|
| Power loss | 190, 195 | 315, 325 | 190, 195 | 190, 195 | 190, 195 |
| It receives nothing | 300, 310 | 1,975, 2,060 | 300, 310 | 300, 310 | 300, 345 |
| Its packets take 60 to 300 ms longer | 190, 255 | 550, 805 | 190, 255 | 190, 370 | 190, 255 |
| 10 to 30% of its packets are lost | 205, 450 | 605, 1,005 | 210, 1,515 | 205, 535 | 210, 455 |
| The same for the packets to it | 230, 415 | 380, 870 | 790, 1,850 | 230, 545 | 230, 415 |
| Slow disk | 25, 30 | 25, 30 | 25, 30 | 165, 170 | 25, 65 |
| Stuck replica thread | 445, 460 | 1,990, 2,125 | 445, 460 | 445, 460 | 445, 460 |

The column without the election by majority lacks the former timeout of 0.7 s for a stuck leader too. No fault of one or two followers cost more than 15 ms.

## On real machines

The wave on five servers with round trips of about 2 ms. Each column is one run, and the runs are on different sets of machines. Times are in ms.

| Slowest acknowledgement, slowest start | Before | The table alone | With the new leader's backlog first, and redundant paths to workers | Target for the start |
|---|---|---|---|---|
| Power loss | 529, 528 | 399, 462 | 302, 415 | 350 |
| 100 ms of delay | 635, 756 | 367, 388 | 375, 446 | 500 |
| 15% of loss | 765, 3,181 | 120, 227 | 214, 2,142 | 500 |
| Cut off with a follower | 701, 3,947 | 382, 3,579 | 364, 400 | 500 |
| The same, from the other servers only | 504, 6,535 | 423, 6,542 | 353, 4,295 | 500 |

Each of these runs with the table had exactly one election for each fault. Where a start takes seconds and no acknowledgement does, the delay is not in the election.
Healthy links retransmitted about 6 of 45,000 segments.

## The phases of a failover

Each server logs the detection with its rejection of the leader, and the other phases in the line `has taken over`. Two runs, each with two power losses and a kill:

| Phase, ms | Scan first | Backlog first |
|---|---|---|
| Detection of a silence | 167 to 172 | 163 to 170 |
| Election | 24 to 34 | about 40 |
| First entry of the new leader | 10 to 26 | 13 to 34 |
| Backlog, on the slowest server | 188, 306, 250 | 203, 28, 39 |

**A wrong guess:** the backlog was expected to be the waiting commands themselves. They took a tenth of the new leader's thread. Its scan of all jobs and the passes that followed took
40 to 60%, and the jobs that the scan queued made the leader throttle new commands. Now a new leader first queues the jobs of the last 2,048 writes, and for 300 ms the scan yields to a backlog.

A killed process closed its connections after about 100 ms, presumably while the kernel freed its heap. With the election and the first entry, that is the whole target of 150 ms for a kill.

## A return that caused an election

Under `mixed-wave`, two servers returned from a partition. The entries that they had missed raised their round trip to the leader to 42 and 55 ms, and with two followers that
found the leader's thread short of CPU they replaced it. For 3 s after its own outage, a server now finds only a delay of over 1 s slow.

A second cause showed in `two-server-loss` at scale 0.03: the leader was replaced as stalled 2.7 s after the two servers had returned. Renewals that had waited in their sockets
were forwarded with an outdated sequence, and the leader found them late. Each gateway took that for a leader that ignores recent renewals, no later grant cleared it, and
the other servers believe two such reports. A late renewal now counts against the leader only if the server has been serving since it accepted it.
The cause is inferred from the logs' times; `SlowServerTest` reproduces it. Three further runs had one election each.

## A lossy leader, and successive faults

Further seeds of `MinorityRun` exceeded the bounds: 450 ms for a lossy leader (233), and 530 to 1,030 with a faulty follower (578, 488, 518, 668). Raising the bound was rejected.
`StartLatencyRun` adds starts, and a second fault 1 to 12 s after the first has ended. The traces showed three causes.

| Cause | Change |
|---|---|
| A peer's own stalls lengthen its timeout, and a server that has just returned waits up to 1 s (690 ms for a silent leader) | 160 ms suffices once another voter reports the peer. A majority must still measure that silence itself |
| Each link of a lossy leader is silent from 160 to 200 ms after a loss, and three rarely are at one instant | The leader's silence counts for 320 ms more |
| A stuck follower won the election after a slow leader, and was tolerated for 2 s (a start took 3,911 ms) | The first successor is tolerated only for delay, disk and processor |

| 300 seeds with 10 to 30% of the leader's packets lost, half with a faulty follower | Over 500 ms | Slowest acknowledgement |
|---|---|---|
| Before (the first 60 seeds only) | 4 of 60 | 1,030 |
| The first and third change | 9 | 835 |
| All three | 4 | 835 |

No seed without a faulty follower now exceeds 400 ms. The four others (713, 803, 1373, 4328) are slow elections: a lossy candidate, a split vote, or a candidate that the leader's last entries outdate.
A shorter wait for an election's outcome was not built, because elections under `mixed-wave` take up to 150 ms.

The first two rules are off while a server retransmits to most peers. A sudden loss on all links can cause an election with or without them: 40 runs of 23 s each had 3 and 3 at 1%, 12 without and 15 with them at 2%, and 26 and 27 at 5%.
All but six of these came in the first 3 s. **A mistake:** the first version also held the silence that a returning server had measured during its own outage, and replaced a healthy leader.

In 200 seeds of `StartLatencyRun` with faults of 3 to 12 s, three of the second faults exceeded 500 ms, not counting stuck leaders: 538, 712 and 1,461. An earlier series, with faults from 1 s, had four of 0.9 to 2.5 s in which
a worker had [not yet replaced](redundant-paths.md#replacing-connections) a lost connection when its other two failed. That window of 12 s follows from the limit on handshakes, and was left as it is.

On ten machines at `681e731a`, before these three changes, one run gave these times in ms:

| Fault of the leader | Slowest acknowledgement | Slowest start | Election | First entry | Backlog |
|---|---|---|---|---|---|
| Power loss | 284 | 468 | not read | not read | not read |
| 100 ms of delay | 410 | 487 | 36 to 50 | 19 to 50 | 19 to 165 |
| 15% of loss | 96 | 170 | 41 to 47 | 15 to 39 | 6 to 21 |
| Cut off with a follower | 376 | 498 | 70 to 77 | 8 to 29 | 74 to 138 |
| The same, from the other servers only | 383 | 596 | 112 to 125 | 17 to 29 | 29 to 58 |

The first and last miss their targets. The 2,142 ms under loss did not recur there, or in 20 simulated runs of the same first three faults with 150 workers (at most 369 ms). [Late evaluations](late-evaluations.md) has the likely cause.

## Loss on all links

The leader's links are the busiest, so they show a common loss first, and a stall on them counts several times. A follower judged the network by its own idle links, which took
seconds to show it. Now each report lists the links with a retransmission in the last 500 ms. If no minority of the voters is an endpoint of them all, the network is lossy.
A false report names only its sender's links, so a minority cannot cause that finding.

Elections in 40 runs of 15 s each, from a sudden loss on all links between servers. Each cell is without writes, and with 200 a second.

| Rule | 1% | 2% | 5% | 10% |
|---|---|---|---|---|
| A server's own links | 0, 0 | 7, 13 | 15, 43 | |
| All links, and no verdict of loss for their first 3 s | 1, 1 | 0, 3 | 3, 5 | |
| Instead, a limit of 25% and a silence of 320 ms while the network is lossy | 0, 0 | 0, 0 | 0, 3 | 4, 3 |
| **The same, with the next section's changes** | 0, 0 | 0, 0 | 1, 4 | 3, 7 |
| The same, with 7% instead of 4% as the ordinary limit (not kept) | 0, 0 | 0, 0 | 1, 0 | 5, 5 |

The three in the third row at 5% came within 300 ms of the loss, before the idle links had shown it. The limit of 7% avoids them, but a leader that loses its inbound packets
then cost over 500 ms in 77 of 400 seeds, instead of none. At 10%, links to a majority are sometimes silent at once for 360 to 600 ms.
The price of the rule is that a silent leader of a lossy network is found after 320 ms at the earliest.

In one `slow-leader` at scale 0.03, with real TCP on a loaded machine, the network counted as lossy only in the servers' first seconds, and the lossy leader was replaced.
In one `two-server-loss` it also did so for 5 s during the setup, and for 5 s from the two servers' return.

## A faulty follower in the election

The traces of the slow seeds showed five causes. Each seed is of `MinorityRun`, or with "starts" of `StartLatencyRun`.

| Cause | Change | Seeds, and their ms before |
|---|---|---|
| The majority that reported the leader included the faulty follower. A healthy one that still heard the leader refused the pre-vote, and took entries that outdated the candidate | A follower rejects a leader that any majority reports | 458: 655, 803: 525, 4434: 580, 2739: 565 |
| The lossy follower campaigned first | A voter with lossy links to two other followers campaigns last | 668: 780, 173: 595 |
| Three voters deferred to a candidate with a slow disk, campaigned at once, and split the vote | They keep their order after deferring | starts 41: 659 |
| Earlier outages had lengthened the timeouts of a leader that then received nothing | 160 ms suffices if no voter is heard | starts 22: 810, 176: 784, 185: 548 |
| The ratio of a follower that had been lossy took seconds to fall, and raised the limit for the leader | A second without a retransmission resets it | starts 192: 1,452 |

| 800 seeds with 10 to 30% of the packets from or to the leader lost, half with a faulty follower | Over 400 ms | Over 500 ms | Slowest acknowledgement |
|---|---|---|---|
| Before | 19 | 5 | 780 |
| The first change | 10 | 2 | 625 |
| The first two | 9 | 1 | 625 |
| All five | 9 | 1 | 625 |

In the remaining seed, 1508, two candidates passed the pre-vote within 4 ms, and the deciding voter had the slow disk.
Of 400 faults in `StartLatencyRun`, 7 exceeded their bound before and 6 after, because each change gives the seeds other histories.
[The limits](minority-limits.md#the-simulator) has those six.

## A delayed leader whose link is also narrow

`slow-leader` had a maximum of 730 ms on one machine, under the network delay. Here and in the next section, each figure is one fault in a replay of the wave, on 24 cores with builds on the other 8.

The followers got the leader's reports 100 ms late for about 90 ms, one too few for a verdict, and then nothing for over 200 ms. With eight entries in flight the leader fills one of 128 KiB, and its reports wait behind that.
Netty's TLS handler keeps about 64 KiB of writes incomplete, and `LinkDelayHandler` completes a write only after its delay. So **the benchmark's delay also limits a connection to about 64 KiB in 100 ms**:
between two bare transports, a frame of 140 kB caused a gap of 216 to 227 ms. The fault was left as it is, because a real link can be slow and narrow too.

Three slow reports now suffice once the round trip and the silence together reach 160 ms.

| Rule | Detection | Election | First decision | Backlog | Slowest start |
|---|---|---|---|---|---|
| Six slow reports | 393, 504 | 28, 29 | 29, 46 | 152, 331 | 730, 692 |
| Three, with [the longer yield of the scan](killed-leader.md#the-other-phases) | 272, 235 | 20, 29 | 12, 29 | 63, 66 | 383, 445 |

**Wrong guesses:** a silence of 200 ms suggested TCP's retransmission or window timer, and then BBR's pacing. The socket's queue was empty during the gap.

## Larger jobs behind the visit of all jobs

In `two-server-loss` a job of 70 tasks was acknowledged after 64 ms, 0.85 s into the fault, and started after 758; in a second run, after 983. It needed a second pass, which is bulk work.
A new leader visits every job as bulk work of the cluster. The wave's flow uses more of the leader than the cluster does, so the visit came first in each round and took the whole bulk budget.
No pass of a larger job ran for 1,000 ms, until the visit ended. Every change of leader had this fault; the scenario only has such a job at that time.

The cluster's own sources now take at most half of a round's bulk budget. In `TakeoverTest` the job's first task is placed after 13 rounds instead of 43.
In one run, no such pass waited over 150 ms after three failovers; two runs before had 38 and 8. That run was slower as a whole (median 15 ms against 7), and **missed the target**: 559 ms, with a detection of 167, an election of 37,
a first decision of 70 and a backlog of 210, and 628 ms when the servers returned after 4 s. The faster run, without this change, had 411 and 267. The cause of the 628 was not examined.
Drains and lost workers are the cluster's bulk work too, and have no such limit.

**Wrong guesses:** a cold planner, a lost plan, and a worker's hedge timeout. Logging the waits in the leader's queue found the cause.

## The start of a loss, and the last vote

Elections in 80 runs with a sudden loss on all links, and 300 seeds of a lossy leader. The last column is the median time to replace an idle leader that loses 15% of its inbound packets beside a dead follower, in 30 seeds.

| Rule | 5% | 10% | Lossy leader: over 400 ms, slowest | Idle leader |
|---|---|---|---|---|
| Before | 5 | 11, and 10 in other histories | | 1,160 |
| On a lossy network, a delay counts only if the peer's best link has it too | 5 | 3 | | 1,160 |
| And a limit of 12% while the loss is ambiguous | 1 | | 4, 625 | 1,160 |
| And half the limit if any voter reports the leader (not kept) | 4 | | 2, 435 | 760 |
| **Instead, half the limit if this finding completes a majority** | 2 | 2 | 1, 430 | 840 |

With all of these, 1 of 800 seeds of a lossy leader exceeds 400 ms, with 430. With [the sooner replacement of connections](redundant-paths.md#replacing-connections) too,
1 of 400 faults in `StartLatencyRun` exceeds its bound, with 865 ms (seed 16), against 5 with 513 to 2,400. Each change also gives the seeds other histories, and nothing was built against a split vote.

The longest of the idle leader's times, 3 to 12 s in six seeds, did not change; [N91](bug-N91-lossy-leader-beside-a-stalled-link.md) has their cause and its fix. Another follower had lost 30% of its packets until 2 s before.

For a server that is catching up, the leader's delay to a quorum was tried first in place of its best link. Two returning servers and one more delayed link then replaced a healthy leader.

## Limits

- Under `mixed-wave` the servers are near saturation. Elections took 40 to 150 ms and backlogs up to 900 ms, and every target was missed.
- A follower that fails at the same instant as the leader can win before anyone has measured its fault. If the leader was slow, a successor with a slow network, disk or processor is tolerated for 2 s.
- A sudden loss of 5% or more on all links can still cause an election.
- A pause of the leader of over 160 ms causes an election, unless shorter ones came before. `tiller_leader_false_rejections_total` counts these. The longest collection in the wave took 73 ms.
- Beside servers of 0.2.0 a slow leader still needs a transfer, which holds proposals for up to 1 s and fails if the round trip is longer.
- The table replaced the detectors of silence, of slow peers and of a silent stuck leader. A server's own lag, the leader's stall of 2 s, the fitness to lead and the election timer remain,
  because they measure the replica or the log from end to end. There are still four periodic messages on an active connection: the report took the place of the ping.

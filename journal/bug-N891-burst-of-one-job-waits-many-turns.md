# N891: after a failover, a burst of one job's changes waits many turns

**Partly fixed.** Two causes are removed, and the backlog is shorter. Their fixes were measured only in the simulator.

## Problem

Under `mixed-wave` [at full size](fault-fixes-at-full-size.md), the leader's power loss gave a slowest start of 3.1 s, and 3.2 s on 0.3.0, although the failover took 0.3 s.
The records of those runs show:

- The backlog outlasts the failover. The median start was 270 to 630 ms for four or five seconds.
- In each run the ten slowest starts belong to one job with 22 changes, within 222 and 458 ms. That is a burst, and not a steady rate: a job of a high rank is soon stopped.
- Almost every retry followed a 429: 110 retries for 112, and 40 for 40. In the first run two servers refused 73 and 28 writes for lack of a permit, and the other two none.

## Cause

A successor asks for a [write permit](api-shares.md) only once its predecessor has one, and it then joined the *end* of the permit queue.
So the n-th change of a burst waited n passes over that queue, where any other write waited one. After 0.9 s the rest of the burst got 429.
The client sent it again behind its predecessor, which was still in flight, and so to the same server, where the same happened.

The permits run out when a server holds 512 writes of one flow. The client's window is 1,024, so that happens in a backlog when the client uses only two servers, or hedges much.
That the client avoided two of the four servers in the real runs is a guess that fits the counts. Those runs have no trace of attempts.

## Reproduction

The simulator with the shipped client, round trips of about 2 ms, and 2,000 changes a second with the wave's skew and short-lived job names.
The leader loses power, and for 3.5 s a step costs 240 to 280 µs. That cost was chosen to give a backlog like the real one. Six seeds, times to the acknowledgement in ms.

| Servers, step | Version | Median in the first second | Slowest | 429s |
|---|---|---|---|---|
| 5, 80 µs | Before | 8 to 11 | 287 to 302 | 0 |
| 3, 260 µs | Before | 642 to 720 | 1,761 to 2,335 | 19 to 153 |
| | The leader's turn is 128 commands, not 16 | 660 to 675 | 1,755 to 2,258 | 19 to 96 |
| | **A turn of 16 permits** | 639 to 731 | 1,131 to 1,574 | 0 |
| | A turn of 128 permits | 638 to 732 | 1,148 to 1,541 | 0 |
| | Unlimited turns for permits, and 128 on the leader | 659 to 676 | 881 to 1,490 | 0 |
| 5, 280 µs | Before | 700 to 794 | 1,366 to 1,921 | 0 |
| | The leader's turn is 128 | 706 to 793 | 1,002 to 1,426 | 0 |
| 5, 240 µs, and 20 pauses a second of an I/O thread, of up to 300 ms | Before | 739 to 1,393 | 1,728 to 2,550 | 149 to 596 |
| | **A turn of 16 permits** | 729 to 1,422 | 1,716 to 2,596 | 2 to 516 |
| | Unlimited turns for permits, and 128 on the leader | 734 to 1,405 | 1,638 to 2,583 | 0 to 418 |

The second row resembles the real runs in its median and its 429s. No run reached 3.1 s.

## Fix

Successors that have waited with their predecessor get their permits in its turn, which has at most 16 commands, as on the leader.
A longer turn gained nothing, and without a limit one job could delay all others of its token. Nothing changes while permits are free.

In `FailoverBacklogTest` the first of 22 changes takes 661 ms. The last took 2,110 ms with 24 refusals, and now takes 1,056 ms with none.
Seeds 1 to 300 have the same history with and without the fix, so they do not test it.

## Ruled out

- **The failover itself, and resends to the dead server.** With a leader that keeps up, the slowest change takes 0.3 s, a busy job's included.
- **424 and new keys.** No simulated run had one.
- **The pipeline's depth.** In the traces that I read, most of a long wait was on the servers. The depth starts at 128 and falls by 2 for each slow answer, and the real bursts had 22 changes. I did not vary it.
- **The leader's turn of 16 as the main cause**, which was my first finding. It gives no 429, and in the real runs the acknowledgements show no gap after the 16th change.

## An uneven backlog

The client gave its servers equal turns, also when one had a long queue for permits and another none. With the script of `FailoverBacklogTest` and seeds 1 to 4, a burst's first change took about 300 ms or about 1,200.
Now a server that has over 64 unanswered attempts more than another gives its turn to that one. The client follows the [leader's preference](leader-offload.md) in the last two rows.

| Client | Refusals | The burst's last change, ms |
|---|---|---|
| Equal turns | 0, 0, 0, 6 | 426; 415; 1,078; 2,072 |
| Equal turns, with the preference | 32, 0, 0, 95 | 1,435; 410; 1,085; 2,090 |
| **Balanced** | 0, 0, 0, 0 | 1,369; 547; 1,033; 1,376 |

## The backlog at full size

The leader is killed under `mixed-wave`, in the [alternate runs](gateway-shards.md#at-full-size) of `8ce55ee2` and `295db426`. The latter has parallel rounds and the leader's handover, and not yet the balanced turns. Times are in ms.

| | Before | After |
|---|---|---|
| From the kill to the election; from there to the first decision | 137, 88; 98, 72 | 117, 140; 106, 110; 95, 89 |
| The median start in the three seconds that follow | 314, 219, 143; 321, 251, 81 | 287, 76, 30; 90, 18, 13; 226, 61, 26 |
| The slowest start | 1,968; 687 | 585; 412; 516 |
| Its acknowledgement | 1,936; 665 | 252; 196; 258 |

Before, the leader's thread was 75% busy with the wave itself. A pause of 0.2 s leaves 400 changes, and they drain only at the capacity that the wave leaves over. The slowest starts were one job's, which waited for their acknowledgements.
Now the backlog lasts about half as long, and half of the slowest wait follows the acknowledgement. The target of 250 is missed: the first decision alone comes 180 to 260 ms after the kill.

## Open

- The 17th change of a burst still waits a second pass over the leader's queue (`FailoverBacklogTest`, expected to fail). A turn of 128 saves 0.3 to 0.8 s with five servers,
  but one job could then delay the others of its flow eight times as long, which `CommandRoundsTest` forbids. Its cost under sustained overload was not measured.
- With pauses the fix does not lower the maximum. A successor follows its predecessor to a server without free permits, even when others have some, and hedges hold permits until they are answered.
- All of this multiplies the backlog, which lasted seconds.

# Planning on the server that takes the request

## Problem

An update that stays on its worker takes three round trips. A new job or a scaling took a fourth, from the leader to a planner and back,
and six more hand-offs ([hops.md](hops.md)). The target is a median of three round trips and 4 ms.

## Options

| Option | |
|---|---|
| The leader plans every small job itself | Saves the round trip too, but leaves the other planners idle, against the chosen architecture |
| The follower also reconciles, and sends the writes | The leader would have to prove that the job and its workers are unchanged, and the busiest jobs always have a change in flight. Not built |
| The follower sends a plan after the command | The leader would have to wait for a plan that may not come |
| **The follower predicts the evaluation, and sends its answer with the command** | The leader reconciles as before. A wrong prediction wastes only a search |

The plan carries a hash of the evaluation, which includes the job's occupied workers. The leader uses it only if its own evaluation has that hash,
so spread and `distinct_hosts` are as good as before, and it checks each placement against the tip as for any plan. Servers of 0.2.0 ignore the field.

The search runs on the follower's replica thread, with the effort of about 0.1 ms. On the planner's thread it would add two hand-offs, and a stalled planner would
hold commands back. A follower skips it while 128 commands await the leader, and another thread catches its planner up after a pause.

## Results

`wave` on real machines, the same trace, one run each:

| | Round trip, ms | Start p50, p99, ms | Start p50 less the acknowledgement's | CPU-seconds per 1,000 |
|---|---|---|---|---|
| Without | 1.9 | 10.0, 36 | 1.6 | 1.03 |
| With | 1.7 | 8.7, 32 | 0.8 | 0.97 |

Part of the first gain is the shorter round trip; the difference from the acknowledgement is the fairer figure. The target for that run is 9.0 ms.
On one machine there is no round trip to save: p50 4.7 against 4.8 ms, and 0.25 against 0.5 ms after the acknowledgement.

The leader takes no part in this, so its share of the plans fell to 8.5% in that run, below the target of 10%. An early plan therefore counts as its server's turn in the leader's round robin.
With that, the smallest share in a wave was 17%.

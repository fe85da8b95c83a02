# Sharing the leader by flow

This continues [bulk-work.md](bulk-work.md), with the queue of [fair-queue.md](fair-queue.md).

## Problem

All users' commands waited in one queue, and so did their passes, plans and evaluations. An ordered write got 424 once that queue was longer
than 0.5 s, and a full queue dropped commands without an answer. Beside a flood, the wave and a small probe both had a p99 of about 10 s.

## Three queues, then one

The first version ("Share the leader's commands, scheduling and planners by flow") kept a fixed part of each round for commands, small changes and bulk
work, and put a fair queue in each. Later work was charged to the commands' queue. That protected a light flow: in `all`, the probe's
commands waited 0.4 ms on average, and the wave's 210 ms. But it had two faults.

- **Weights did not reach across the parts.** Most of the wave's cost is passes and reports, and most of a flood's is commands. The flood took the
  commands' part of each round whatever the weights were.
- **Large commands starved all scheduling.** Two secrets of 60 KB fill an entry, so each round ended before its passes. A test of counted rounds found this.

Now one queue holds every kind of step. A flow's commands are one item in it, which decides a few of them and queues itself again.
Bulk work keeps its bounds on work, bytes and unreported orders: its items are skipped while one is reached, and keep their turn.

Reports cannot wait for a turn, because they share batches with renewals. They are charged afterwards. With a debt that was bounded only against the present
virtual time, a steady stream of reports would have starved the flow's own commands, such as the one that stops a crash loop. The bound now counts from the start of the wait.

A drain is not the fault of the jobs that it moves, so the cluster pays, as a namespace of weight 1.

## Offers of freed workers

Offers had two FIFO queues beside the fair one, and the cluster paid for those to large jobs. In `FlowShareTest`, one flow's job got its freed worker only after all
1,000 offers to another flow's small jobs, or all 5,000 to its large job. Now the leader finds the first job that fits a freed worker, and queues the offer for
that job's flow. The test requires the light job to start before a quarter of the others.

The offer looks for the first job again when its turn comes, because ranks decide who gets capacity, and shares only when. So each offer costs a further lookup in the index;
the effect on the benchmarks was not measured. The first lookup stays outside the fair queue, because the flow is its result. It takes 0.1 ms a step, and is charged afterwards.

## Saved share

Plain fair queuing gives an idle flow no credit. A wave that needs 35% of the thread, beside a flood, then works off a pause of 17 ms with the 15% that its
half leaves, which takes 40 ms. With the whole thread it takes 9 ms. So a flow may save 5 ms of estimated work. The price is that a new burst of commands can hold up
the busiest flow for that long, once. These figures are computed, not measured.

## Turns of jobs

With one command for each turn, the wave's hottest job (9% of its changes) got as little as any other. When the wave exceeded its share, that job took the whole
deficit, and its starts waited 35 s while the median was 1 s. It also lost the saving of one pass for many changes. A turn is now 16 commands.

## Refusals

429 promises that the write had no effect, but the leader sees only one copy of a command: an earlier one may have been decided, and a later one may be on its way.

| Option | Why not |
|---|---|
| Record the refusal under its idempotency key | A refusal would cost as much as a decision, and the client would need a new key |
| Refuse only a command's first copy | A server sends a copy each second, so a long wait could never be refused |
| Check the tip for the key, answer with the open entry, and remember the request's id until its copies are late | Chosen. It needs no new message, so servers of 0.2.0 handle it |

The limit of 2 s counts only the time in which the leader takes steps. By the wall clock, one pause of the leader would refuse every flow.
A refused command takes its successors with it, as 429 and not 424, because 424 is final for a key.

## Idempotency keys

Keys end in generations, and a flood shortened those to 30 s for everyone. Generations for each namespace would change the snapshot and the digest, and a list in the
leader's memory would be lost in a failover. Instead a namespace's first writes of each five minutes carry a time until which the leader copies them into the next generation.
The allowance is fixed, 25,000 keys in all, so a namespace that is itself busy still gets 30 s for the rest.

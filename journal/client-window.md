# The client's window and retry budget

## Problem

`throughput` saturated at about 7,000 changes a second with 530,000 retries for 600,000 changes. Before ordered changes
were sent without waiting, it reached 9,500 with 264.

The simulator could not show this. Its client was a model, and its threads took no time. It now runs the shipped
`Dispatcher` over simulated TCP streams, and `WorkCosts` charges the threads for each step, entry, forwarded command and request. With a leader that can decide
about 6,500 commands a second, the old client and leader answered 5,090 a second under overload, against 6,400 with the new client: the same fifth.
The leader decided 6,400 to 7,200 commands a second in both runs, so the difference was copies.

**The suspected loop was the smaller part.** The suspicion was that a successor gets 424 after 0.5 s and starts again. At twice the capacity
there was no 424 at all, and at ten times there were 460. What happened was this. After the first 429, every write passed through the queue of refused
calls, which counted its first attempt as a retry, so most of the 530,000 were not resends. That queue sent each write to the next server in turn.
Its successors then followed it there, and those copies were not counted at all. This cause was read from the code and the counts, not traced.

## Design

| Part | Rule | Why |
|---|---|---|
| Window | Writes in flight, for each namespace. A 429 lowers it to the number still in flight, and by a tenth once for each round trip. It grows by one each millisecond while writes wait, or a tenth of that behind a queue of 300 ms | The cluster refuses each flow separately. The excess waits where it costs the cluster nothing |
| A refused predecessor | Is sent again regardless of the window, if a successor is in flight | Its successors may hold the whole window |
| Pipeline depth | 4 to 128 changes of a job. It falls while successors wait 200 ms longer than other writes | See below |
| Budget | Each resend costs 1, and each answer earns 0.1. The balance is at most 2,000, of which half is reserved for failovers. Ten resends a second are always permitted | Copies add at most a tenth to the load |
| Refund | A resend that gets the answer, with no other attempt on a healthy server, earns 2 | It was work and not waste. With a plain budget of 10%, a backlog without new traffic would drain at ten a second |

Refused requests now have a balance of their own; see [N700](bug-N700-backlog-drains-slowly.md).

## What failed

- **Growth by the square root of the window** in each round trip, which converges to equal shares too. After an outage with a round trip of 200 ms it served 87 writes in
  2 s, where the test requires 1,000. Growth with time does not depend on the round trip.
- **A fixed depth of 128.** It was harmless while the leader's queue was first in, first out. Once jobs took turns, the 128th change of a
  job waited 128 turns, held a permit meanwhile, and was refused after 2 s. In `OverloadTest`, slower growth of the window alone did not help:

  | Version | Changes/s at 2 and 10 times the sustained rate | Retries | Hedges |
  |---|---|---|---|
  | Window and budget | 5,800, 5,914 | 1,764 | 1,702 |
  | + slower growth behind a long queue | 5,821, 5,805 | 1,824 | 1,737 |
  | + adaptive depth, and each server's own latency | 5,836, 6,365 | 1,072 | 71 |

  The first row began at 6,000 changes a second, and the others at 5,500. The remaining retries are from the onset, before the depth has fallen.
- **Costs five times the typical ones**, to make the test short. The leader bounds a round by its own estimate of the work, so rounds took
  70 to 250 ms, and it was replaced. The test uses twice the typical costs.
- **Hedges that used the whole budget**; see [client hedging](client-hedging.md#a-wrong-guess-80-ms-is-late-under-any-load).

## The depth fell too late

`OverloadTest` failed after an unrelated change had shifted its random numbers: 2,221 retries against a limit of 1,962. The new balance for refusals was suspected, but
five seeds gave identical counts without it. A trace of the window showed bursts of up to 800 refusals of writes that had waited 600 to 760 ms, while first changes took under 300 ms.
So they were taken to be the successors of busy jobs, whose depth only began to fall at a wait of about 600 ms.

| Version | Retries, six seeds (five in the first row) | Changes/s at ten times the sustained rate |
|---|---|---|
| The depth falls at 400 ms | 1,243 to 2,221 | 7,345 to 7,418 |
| The window grows slowly once the mean of all latencies, successors included, reaches 300 ms | 1,231 to 2,246 | 7,376 to 7,476 |
| **The depth falls at 200 ms** | 640 to 1,033 | 7,337 to 7,454 |
| Both | 651 to 1,446 | 7,351 to 7,505 |

## Real machines

`throughput`: 10,000 changes a second for 60 s, on five servers of 8 vCPUs. Single runs, on the same machines.

| Version | Changes/s | Retries | Hedges | 429s |
|---|---|---|---|---|
| 0.2.0 | 4,632 | 528,629 | 33,916 | 30,314 |
| The old client, with a profiler | 5,685 | 518,697 | 27,361 | 29,043 |
| The first version of the window and budget, on nearly the same servers | 6,442 | 14,153 | 63,393 | 25,949 |

On slower machines, for 30 s, with the servers' fair queues and permits in both runs:

| Client | Changes/s | Retries | Hedges | 429s | Slower than 15 s |
|---|---|---|---|---|---|
| Old | 4,819 | 305,473 | 13,482 | 18,631 | 50 |
| Window, budget and adaptive depth | 5,708 | 5,067 | 39,719 | 8,370 | 0 |

The old client did not count the copies of successors. The new one counts every resend.

# Reads beside an overloaded leader

## Problem

In [one run](one-machine-runs.md) of `wave --with all --weight 20` on an idle machine, the probe's median start took 5.8 s, and the term rose by 4 where one transfer is requested.
We assumed that the probe was far below its share, and that some queue was first in, first out. **Neither held in the runs below.** The idle run has no such metrics.

All runs below shared their 32 cores with other work, and got 13 to 23 of them. They show proportions, not what an idle machine would do.

## Where the probe's seconds go

They go into the leader's fair queue, where the probe gets exactly its share. `tiller_share_*` on the leader, at full size; work is the leader's estimate, in ms a second:

| | Before the conditions | From 11 to 29 s |
|---|---|---|
| The probe's work; its commands a second | 4.6; 109 | 1.0; 25 |
| The wave's work, at weight 20 | 152 | 19.5 |
| Each other namespace that has a backlog | | 0.9 to 1.0 |
| The probe's mean wait for its command; for each later step, ms | 0; 0 | 2,179; 1,002 |

Its other mean waits were mostly below 0.1 s, except in the first seconds of the flood, when event loops and write permits took up to 1.1 s and 0.5 s.

The weights sum to about 31, so **the probe needs a leader that delivers 143 ms a second, and the wave 235.** The plain wave takes 156. Under `all` the leader delivered about 30.
At a scale of 0.3, once the probe's share exceeded its need, it waited 1 to 2 ms beside a wave that waited 600.

The leader's thread lacked processor time. At that scale it ran for about a quarter of the time, and collections stopped each server for 16 to 19% of it.
Scans were the largest cause within the servers: at full size they were 37% of the CPU samples and 46% of the allocation, and `/metrics` another 22% and 12%. The replica's thread was 5% of each.

## Changes

**A flow pays for the delay that its scans cause** (`ReadPacer`). The measure is the time that the replica's thread loses to pauses and to waiting for a processor while the scan runs.

| Option, not built | Why not |
|---|---|
| Limit scans while commands wait | A flood would then slow another team's reads on a follower that has free processors |
| No scans on the leader | A follower's pauses delay its own workers and clients, and clients would need a redirect |
| A lower fixed rate for scans | It wastes a server with free processors |

The delay is not attributed: a token that scans without a break also pays for pauses that writes cause. The 2% and the credit of 0.25 s were not tuned.

**A thread that waits for a processor is not idle.** Most replaced leaders had the cause `PROCESSOR`, although all five servers shared the same processors.
A follower's thread sleeps between tasks, and its wait for a processor after each wake-up counted as idle time. The leader's never sleeps, so only its waits counted.
Now idle time ends 0.25 ms after a task arrives. Other replacements had the cause `STUCK_REPLICA`, each within about 2 s of an election.

**The flow of a large job pays for its claim's survey.** The probe's jobs cost it 60 to 70 µs of scheduling instead of 30 while large jobs were placed, because
a survey was charged to the job that needed it. In `FlowShareTest`, a small job beside ten large ones cost its flow 17 times as much as alone, and now less than twice.

**A scan of leases skips a silent worker's tasks** until one of their deadlines has passed (`PendingDeadlines`). It visited all of them four times a second, outside the fair queue,
which was 11 to 22% of the leader's samples. It then visited them every 2 s, to find a changed `surge_after`, and after each change of the worker. In the last run below, leases still took 3 to 9% of the time.
Since that run, a scan visits only the changed slots, and all of them only after some job's `surge_after` has changed. It also finds the newest attested sequence once for each lease, instead of testing
the majority for each deadline. 19 scale-downs on a silent worker took 3.9 million operations beside 2,000 tasks and 36.4 million beside 20,000; `StepBoundTest` now limits that growth to 1.5 times. The share of time was not measured again.

## Results

One run each, at full size. Only the surveys and the leases have a gain by themselves, in counted work. Shares and waits are from 11 or 12 to 29 s, and from 32 to 50 s.
In "pinned" runs each replica's thread had a core that the run's other threads did not use. The other threads' pinning and the machine's other load differed from run to run, so the rows rank little.

| Version | Share of weight 1, ms a second | The probe's mean wait for its command, ms | Unrequested elections in the 60 s |
|---|---|---|---|
| Before | 1.0; 1.2 | 2,179; 2,004 | 6 or more |
| Pacing of scans, and waits for a processor | 3.8; 2.5 | 1,443; 2,047 | 0 |
| Also the surveys | 3.0; 2.3 | 2,023; 1,770 | 0 |
| Pinned, before | 2.8; 5.5 | 2,343; 1,787 | 3 |
| Pinned, without the change to leases | 10; 10 | 28; 104 | 0 |
| Pinned, all changes | 8.3; 4.9 | 820; 1,304 | 1 |

Scans fell from about 42% of a core on each server to 19%, and the slowest server gave 0.1 to 0.2 full responses a second. `readers` without the other conditions was not run; its target is 2.

**The targets are missed, and neither of the two runs that finished was clean.**

- With all changes, the probe had 871, 4,386 and 6,378 ms, and the wave 5,292, 12,947 and 26,725. There were 3 unrequested elections, two of them after the wave.
  The benchmark stopped waiting after 3 minutes, while tasks were still starting, and reported 509,404 as never started and `task_missing`.
- Without the change to leases, the probe had 125, 4,300 and 26,346 ms. That run had 144,120 `slot_overlap` and 316,751 `healthy_task_stopped`.
  Two of the fleet's 16 threads were pinned to busy cores, ran for 6 to 17% of the time, and waited for the rest. One traced worker started nothing for 30 s, and stopped its tasks 10 s after a replacement began.
  That fits [the known artifact of the simulated fleet](real-machines.md), but the other overlaps were not traced. The last run, with looser pinning, had none.

## What remains

- The probe is only just below its share while the leader has its full capacity, and the wave needs nearly all of it. On a machine that `all` saturates, both wait.
- Collections still stop each server for 18 to 25% of the time.
- `/metrics` takes a quarter of a core at one scrape a second, and is not paced.
- Offers of freed workers and the upkeep of claims, about a tenth of the leader's thread, run outside the fair queue.

# Sharing the leader among small changes and bulk work

This replaces the pacing of large-jobs.md. The fixed shares of each round have since given way to [shares by flow](leader-shares.md).

## Problem

Jobs were reconciled in strict order of priority, so 10,000 crashing jobs of priority 80 delayed all others by seconds. Large jobs
were limited to a fixed rate, which covered that one cause and capped them at 15,000 slots a second.

## The thread

Each round gives fixed amounts of estimated work to workers' batches, users' commands, small changes and bulk work. The estimate is
counted, not timed, so the simulator runs the same schedule. The lanes of bulk work take turns.

A lane follows from the cause, because size alone does not tell: each job of a crash loop or a drain is small. A job with more than 512 slots
left to change is bulk work whatever the cause, or a user could take the small share by scaling a large job again and again.

## The queues behind the thread

I expected that share, and a bound on bulk bytes in each entry, to be enough. It was not: the leader then ordered more starts than gateways and workers
could take, and their reports came back ahead of users' commands.

`BulkWindow` lets 512 starts and stops of bulk work await their reports, like a TCP window. An order leaves it after 50 ms, because a real task may
take minutes to start; that also sets a floor of about 10,000 orders a second. Workers' batches now have a bounded share of a round too.

One run each at a quarter of full size, on a machine with a load of 40 to 70, so only the orders of magnitude count. The two changes were not measured
apart, and the first run also had a drain, a crash loop and a hot job.

| Beside 30 large jobs | Others' p50, p99, max, ms | Large jobs, placements/s |
|---|---|---|
| Shares of the thread only | 6, 8,255, 10,298 | 68,000 |
| With the window and bounded batches | 24, 186, 524 | 16,000 |

No other size of the window was tried.

## Full size

One run each on a 32-core machine that ran nothing else. Times are the other jobs' start latency in ms.

| Commit | Condition | p50, p99, max | The condition's own work |
|---|---|---|---|
| fcd5935 | `drain` | 5, 31, 1,567 | Not measured, see below. The host withheld 149 s of CPU. The cause of the maximum is unknown |
| fcd5935 | `crash-loop` and `hot-job` | 6, 59, 423 | 9,600 restarts/s; the hot job 6, 49, 132 |
| fcd5935 | `large-jobs` | Cut off by my timeout | 3.3 million starts of all jobs after 83 s |
| fcd5935 | `all`, also with `leader-kill` | Cut off by my timeout | Only about 70,000 requests were answered in 92 s, of 241,000 |
| eb1a9e0 | `full-cluster` | 5, 31, 218 | |
| c15ae64 | `drain` | 5, 28, 350 | Done in 737 ms |
| c15ae64 | `large-jobs` | 15, 71, 829 | 3 million placements at 30,500/s. The host withheld 211 s of CPU |
| c15ae64 | `leader-kill` with all but `large-jobs` and `readers` | 24, 787, 1,336 | 5,800 restarts/s; the hot job 34, 8,086, 8,229; drains done in 25.8 s |

So the drain meets its targets, large jobs and crash loops meet their own but not the other jobs' p99 of 30 ms, and the conditions together miss by far.
In the last run acknowledgements were as slow as starts (p99 759 ms), and slowest while 31,000 jobs of the conditions were being submitted. The delay is therefore
before the decision, where all users' commands share one first-in, first-out queue. Fair queuing by client, there and in the API's admission, is the next thing to try.

In the seconds before a condition began, the p99 was already 25 to 35 ms. The slowest steps took 20 to 60 ms whatever their kind, which points to the
collector's pauses: in a later run with all conditions but `readers` their median was 13 ms and their 90th percentile 36 ms.

Four more runs at eb1a9e0 say nothing about the targets, because the host withheld 1,000 to 2,800 s of CPU from each. They do show that a
cluster without enough CPU for all conditions queues users' commands for tens of seconds, in one queue for all users.

`drain_ms` was infinite in the first runs. The records of a run at a quarter of the size showed every task of the drained workers stopped within two seconds:
the harness had counted the system tasks that return while the drain is being cancelled.

# The CPU time of a change

**Problem.** With [partitioned rounds](partitioned-rounds.md), one 32-core machine is full at 3,700 changes a second, because a change costs it 7 ms of CPU time: about 1 ms on each server.
The aim was to halve that. **It was not halved.** The profile is flat, the changes that were kept save an estimated 1 to 2%, and most of this page is about options that gained nothing.

## Method

Most runs shared their machine with other work, at a load of 30 to 110 on 32 vCPUs, so their wall times mean little. Three methods still gave usable figures:

- **Profiles** of five real servers, with async-profiler: `mixed-wave --scale 0.1 --rate 10` on ten cores, with the trained server's compiler flags, over 17 s after 30 s of warm-up.
- **Variants that alternate within one run**: at random for each round of `tiller-bench loop`, or every 3 s in a real cluster. Both variants then meet the same noise.
- **Counts** from `tiller-bench loop`, which is deterministic.

## Where the time goes

Full-size `mixed-wave` on one virtual machine of 32 vCPUs, with `cf16cd58` and the switches of the variants below. **One run each**, in µs of CPU time for a change, averaged over the variants.
The host withheld 2 vCPUs in the first run and **9 in the second**, so its 2,441 changes a second cannot be compared with the earlier 3,658. Neither had a violation or an election.

| Thread | 2,000/s: leader | A follower | Saturated: leader | A follower |
|---|---|---|---|---|
| replica | 354 | 210 | 125 | 90 |
| partition | 22 | Under 6 | 203 | 52 |
| encoder | 57 | 7 | 54 | 14 |
| peer-io and log-writer | 287 | 164 | 73 | 49 |
| HTTP | 11 | 187 | 7 | 132 |
| worker-io, gateway and inputs | 192 | 441 | 232 | 343 |
| Collector | 41 | 47 | 106 | 149 |
| Compilers | 97 | 90 | 63 | 53 |
| Scrubber and snapshots | 60 | 46 | 56 | 52 |
| The experiment's scrapes | 59 | 57 | 51 | 53 |
| **All threads** | **1,224** | **1,292** | **1,058** | **1,056** |

The simulated workers took another 2,567 and 2,213 µs, and the replayer 357 and 341. At 2,000 a second a start took p50 17 ms, p99 144 and max 473, and 1,000 placements cost 1.84 CPU-seconds, against a target of 1.2.
At saturation the leader's thread ran for 30% of the time and waited for a processor for 40%.

| Part, from the profiles | Largest items, % of that part |
|---|---|
| A follower's apply: replica, partitions and decoding | Job and slot writes 31; parsing 10 and sizes 5; both digests 11; workers' task indexes 10; early plans 3 |
| The leader's replica thread | Its own partitions 20; the deferred calls 14; the join 12; serial plans 11; other serial steps 7; assigning steps 5; tick 5; messages 5 |
| HTTP | HTTP/2, routing and responses 50; validation 14; the request's hash 12; JSON 10; chunking 7 |

No method has more than 4.3% by itself. That one is the lookup in a hash trie.

## Against the floor

A flat state without policy takes 6 to 8 µs for a change. At saturation the leader's thread takes 18 times that, all its deciding threads 55 times, and a follower's apply 22 times.
A load that misses the private cache takes about 200 ns on these machines ([roofline.md](roofline.md)), so the floor is 35 misses in series, and apply about 780.
A change is 7.3 job writes and 11.8 slot writes. Each follows about 30 references through Protobuf messages and tries, and allocates enough to replace that cache every 20 changes.
Only another representation of the state would change this, and it would save at most a sixth of a follower's time and a third of the leader's.

## What was kept

| Change | Gain by itself | Cost |
|---|---|---|
| A partition defers no call that would leave the job queue as it is | 148,000 deferred calls instead of 199,000, and 45,000 steps with one instead of 65,000, for 26,000 changes. Not timed; the profile suggests 2% of the leader's thread | None |
| A spec's chunks share its bytes, and a peer's frame is copied once instead of twice | 13% of the HTTP threads' allocation and 24% of peer-io's were those copies. Not timed | None |
| `/metrics` computes the status only of jobs that get a series | It was 17% of a scrape's samples. Not timed | None |

## What gained nothing

**Fewer threads for a round.** `loop --scale 0.1` on eight cores that other processes used too, about 430 rounds of 50 changes for each variant, in ms for a round. The error of the wall time is probably 0.3 ms.

| Threads | Wall | CPU | The leader's thread |
|---|---|---|---|
| 1 | 13.6 | 10.3 | 10.3 |
| 2 | 13.3 | 11.0 | 6.8 |
| 4 | 12.1 | 11.7 | 5.3 |
| **8** | 11.5 | 12.1 | 5.1 |
| 8, one for each 1 ms of work | 11.7 | 11.6 | 6.2 |
| 4; 8, and the caller spins for 0.5 ms at the barrier | 11.2; 11.2 | 11.6; 12.3 | 5.4; 5.4 |

On contended cores threads gain only a sixth, but fewer never did better. The wrong guess was that the partition threads' wait for a processor delays the round: the caller takes every partition that has not begun.
Spinning gains about as much as the error, and would count as both idle and running in `ThreadSlowdown`, so it was left out. Small rounds were already serial.

**Fewer threads for apply** (`8cff7002`, removed). Every full entry of a saturated leader is applied on up to eight threads, although followers do not limit the rate. One thread for each 2 ms of work, instead of 0.3 ms,
took 6.0 against 6.6 ms of CPU time for an entry in `loop`, and 8.2 against 7.3 ms of wall time. The saturated cluster did not confirm a gain, in five alternating periods each:

| Work for each thread | Changes/s | A follower's CPU time, µs for a change |
|---|---|---|
| 2 ms | 2,417; 2,568; 2,725; 2,183; 2,552 | 1,051 |
| **0.3 ms** | 3,223; 3,411; 2,782; 1,955; 2,627 | 961 |
| 2 ms, with rounds of twice the size | 2,830; 2,747; 2,349; 2,482 | 950 |

**Default inlining.** One pair of runs showed 13% less time for deciding. In a second set of five, side by side, the default and each of the three flags alone took 143 to 150 µs against 142, and the default doubled the compiler's time, from 33 to 70 s.

**Automatic batching in the client.** 5,000 puts of 1 to 10 kB on five servers, alternately alone and through `POST /v1/batch/submit` in batches of 20; the last three of seven pairs, µs for a job:

| | Alone | Batched |
|---|---|---|
| The HTTP threads | 273, 277, 217 | 221, 201, 188 |
| The client's threads, without encoding the body | 56, 59, 50 | 28, 27, 25 |

That is about 80 µs, or 1 to 2% of a change, because parsing, validation and hashing remain. At the user's rate a server gets a request every 2 ms, so a batch would need a delay.
It would also need an idempotency key, a predecessor and a deadline for each item, and its slowest item would delay all answers. It was not built.

**Keeping a planner's consecutive plans apart.** A partition checks a plan only if no earlier plan of the round names one of its workers. At scale 0.1, with 50 changes a round, 6,075 of 10,426 requests failed that test.
Preferring workers without a pending task raised them to 8,570 of 13,107. Probably only a few workers have free capacity and headroom, and each plan then touched more of them.

**Early plans off the replica thread.** They are 3% of a follower's apply, and are skipped under overload.

## Overload, and other work beside the wave

Both targets are missed, in one run each on the same machine.

| Run | Withheld vCPUs | Result |
|---|---|---|
| `throughput --scale 0.25 --rate 10 --duration 10` | 4.2 | 9,535 changes/s; 0.88 CPU-seconds for 1,000 placements; 2,752 refusals |
| `overload --scale 0.25` | 7.3 | 6,845 changes/s, which is 72%; 1.03 CPU-seconds; 12,068 refusals. The host explains an unknown part of the difference |
| `wave --with all --weight 20`, from second 9 to 28, then ended | 6 to 7 | The probe's commands waited 1.5 to 2.0 s for their turn on the leader, and the wave's 0.9 to 1.3 s. A commit took 43 to 53 ms |

Beside all conditions the leader's thread ran for 10 to 30% of the time, and waited for a processor for 40 to 50%. So the cause is still [the saturated machine](overload-by-reads.md), and only separate machines can show whether another remains.
Two runs at scale 0.1, on a loaded machine, reported `task_starved` for system jobs (30 and 6), and one of them two `healthy_task_stopped` with the reason `JOB_STOPPED`. Those were not analysed.

## Steps left to try

| Step | Estimate |
|---|---|
| **Space entries by 2 or 3 ms instead of 1** ([batching.md](batching.md)). On separate machines it [showed no gain](entry-interval-and-release-runs.md#the-entry-interval) | At 2,000/s, in two or three periods each: 778, 347 and 266 entries a second for 1, 2 and 3 ms; a follower took 1,295, 1,245 and 1,143 µs, and the mean start 23, 19 and 15 ms. The host withheld 1.7, 3.0 and 0.6 vCPUs, which may explain the last |
| Let plans share a worker that has room for all of them. Each partition then needs ports of its own | Up to 11% of the leader's thread at scale 0.1, less at full size |
| Hash the packed spec instead of the request's canonical JSON. Records of the old hash must still match | 12% of HTTP |
| `ServiceCache` compares all jobs every 100 ms to find created ones, also when no template names a missing job | 1% of a follower |
| An evaluation's 30 ms timeout includes the leader's own round. Under overload a third to a half expire, and the leader makes three quarters of the plans | 2% of the leader's CPU time |
| A scrape visits every task twice, for the leases' headroom and the unknown tasks | About 0.2 s for a scrape at full size |

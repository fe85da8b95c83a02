# The CPU time of a change

**Problem.** With [partitioned rounds](partitioned-rounds.md), one 32-core machine is full at 3,700 changes a second, because a change costs it 7 ms of CPU time: about 1 ms on each server.
The aim was to halve that. **It was not halved.** The profile is flat, the changes that were kept save a few percent, and most of this page is about options that gained nothing.

## Method

Most runs shared their machine with other work, at a load of 30 to 110 on 32 vCPUs, so their wall times mean little. Three methods still gave usable figures:

- **Profiles** of five real servers, with async-profiler: `mixed-wave --scale 0.1 --rate 10` on ten cores, with the trained server's compiler flags, over 17 s after 30 s of warm-up.
- **Variants that alternate within one run**: at random for each round of `tiller-bench loop`, or every 3 s in a real cluster. Both variants then meet the same noise.
- **Counts** from `tiller-bench loop`, which is deterministic.

## Where the time goes

@TABLE@

| Part, from the profiles | Largest items, % of that part |
|---|---|
| A follower's apply: replica, partitions and decoding | Job and slot writes 31; parsing 10 and sizes 5; both digests 11; workers' task indexes 10; early plans 3 |
| The leader's replica thread | Its own partitions 20; the deferred calls 14; the join 12; serial plans 11; other serial steps 7; assigning steps 5; tick 5; messages 5 |
| HTTP | HTTP/2, routing and responses 50; validation 14; the request's hash 12; JSON 10; chunking 7 |

No method has more than 4.3% by itself. That one is the lookup in a hash trie.

## Against the floor

A flat state without policy takes 6 to 8 µs for a change. The leader's thread takes about 12 times that, all its deciding threads 30 times, and a follower's apply 15 times.
A load that misses the private cache takes about 200 ns on these machines ([roofline.md](roofline.md)), so the floor is 35 misses in series, and apply about 550.
A change is 7.3 job writes and 11.8 slot writes. Each follows about 30 references through Protobuf messages and tries, and allocates enough to replace that cache every 20 changes.
Only another representation of the state would change this, and it would save at most the apply's quarter of a follower's time.

## What was kept

| Change | Gain by itself | Cost |
|---|---|---|
| Apply wakes a thread for each 2 ms of work instead of 0.3 ms. Every full entry of a saturated leader had taken eight threads on each follower | 6.0 against 6.6 ms of CPU time for an entry of 50 changes, in 1,000 alternating entries each | 8.2 against 7.3 ms until it has applied. A backlog still gets all threads |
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

On contended cores threads gain only a sixth, but fewer never did better. The wrong guess was that the helpers' wait for a processor delays the round: the caller takes every partition that has not begun.
Spinning gains about as much as the error, and would count as both idle and running in `ThreadSlowdown`, so it was left out. Small rounds were already serial.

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

## Steps left to try

| Step | Estimate |
|---|---|
| Let plans share a worker that has room for all of them. Each partition then needs ports of its own | Up to 11% of the leader's thread at scale 0.1, less at full size |
| Hash the packed spec instead of the request's canonical JSON. Records of the old hash must still match | 12% of HTTP |
| `ServiceCache` compares all jobs every 100 ms to find created ones, also when no template names a missing job | 1% of a follower |
| An evaluation's 30 ms timeout includes the leader's own round. Under overload about half expire, and the leader makes three quarters of the plans | 2% of the leader's CPU time |
| A scrape visits every task twice, for the leases' headroom and the unknown tasks | About 0.2 s for a scrape at full size |

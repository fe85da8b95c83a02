# The capacity of the leader's thread

## Problem

The targets are 20,000 changes a second in `throughput`, and `mixed-wave` at 6,000. On real machines of 8 vCPUs, 96bcddb saturated at
5,685 and 2,212, and `mixed-wave` at the user's 2,000 kept the leader's thread 84% busy (p50 46 ms, p99 190 ms).

## The limit

One change of the wave is 3.4 placements, 6.7 reports, 11.5 writes of a slot, 3.5 transactions, 50 kB of allocation and 1.1 kB of log. One of the
mixed wave is 14 writes of a slot, 5.1 transactions, 96 kB and 2.3 kB. At 20,000 a second the thread has 50 µs for a change, pauses included.

"The loop" below is the controller on one thread, and a follower's apply and the planner on others, without I/O, on 100,000 changes of a scenario's trace.
It gives each thread's CPU time. The machine was shared, so only variants that ran at the same time are compared, and two equal ones differ by up to 10%.

| The loop, before any change | Leader, µs | Follower, µs |
|---|---|---|
| `throughput` | 170 | 100 |
| The same on a twentieth of the cluster | 153 | 86 |
| `mixed-wave` | 330 | 175 |

**A follower only parses and applies, and needs 55 to 60% of the leader's time.** So a leader that left every decision to others would be at
most 1.8 times as fast, and the target needs 3 to 3.5 times. It needs a cheaper or a parallel apply as well as parallel decisions. Neither was built.

The recent fixes of correctness cost little. In the leader's profile of `throughput`, namespace usage is 1.2%; charges, claims and the comparison of volumes
are not among the 140 largest functions, which go down to 0.9%. The profile is flat, and its largest parts were:

| Share of the leader's thread, % | `throughput` | `mixed-wave` |
|---|---|---|
| Reconciliation, with its writes | 30 | 25 |
| Reports, with their writes | 24 | 16 |
| Checking and writing plans | 7 | 17 |
| Of those: listing a worker's ports from all its tasks | 0 | 11 |
| Serializing entries | 8 | 6 |
| Hashing records | 5 | 5 |
| Comparing the workers of two states | 6 | 4 |

## What was built

| Change | By itself | Kept |
|---|---|---|
| A worker's state has its used ports, its interned attributes and three more flags of its record. The watcher of workers skips its comparison unless a record changed. An update looks up only the chunks that its job lacks | The loop: 170 to 156 µs in one pair, 165 to 141 in another. `mixed-wave`, with a part of these and the prefetching: 329 to 245 µs, and 96 to 82 kB | Yes |
| **A pipeline for hashes and serialization.** The digest is a sum, so the tip only lists the replaced records. The thread `encoder` hashes them, completes the entry and serializes it, while the next is decided | That thread takes 20% of a core at 8,260 changes a second. The loop: 142 to 128 µs over the first half of one pair. On one machine no gain was visible: 5,248 changes/s with it and 5,500 without, one run each, both in the client's retry loop | Yes |
| **Group prefetching.** A batch of reports, a job's slots or an entry first loads its records level by level, so that cache misses overlap | The loop: leader 155 µs with it and 156 without; follower 94 and 104. One machine: 5,248 and 5,305 changes/s | No. It is in "Cut the cache misses of the leader's steps and of apply". [A later measurement](#a-second-round) brought back the part for reports |
| [Plans from the server that takes the request](early-plans.md) | Latency, not capacity | Yes |
| The replica's thread and the log writer spin for 300 µs before they sleep | `wave` on one machine with a busy host: p50 4.7 to 10.6 ms, CPU up by a third | No. It is in "Let a component's thread spin before it sleeps" |
| Entries at most every 3 ms instead of 1 ms | `wave`: 8% less CPU, and p50 4.7 to 7.0 ms | No; latency outranks cost |
| Parallel GC's cheaper barriers, default inlining, longer prefetches of allocations, a young generation of 1 GiB | The loop: 170 to 176 µs, against 170 | No |

An entry below 3 KiB is still encoded on the leader's thread, because waking another takes longer. The consensus thread could have encoded without a further
hand-off, but it also sends the heartbeats, and was 27 to 43% busy.

The first three together, on real machines, one run each:

| | Before | After |
|---|---|---|
| `throughput`, changes/s | 5,685 | 8,260 |
| Its CPU-seconds per 1,000 placements | 0.71 | 0.61 |
| `mixed-wave`: the leader's thread; p50 and p99, ms | 84%; 46, 190 | 71%; 38, 165 |

The leader's steps then took 87 µs a change. Both targets are missed.

## Wrong guesses

- [roofline.md](roofline.md#the-limit-is-memory-latency) blamed memory latency, so I expected 15% from prefetching. But a twentieth of the state is only a tenth faster, and
  hashing a record takes just twice as long in the profile as in a hot loop (170 ns). Most of the time is instructions, spread over hundreds of functions.
- The wave takes 265 µs of the leader's thread for a change, twice as much as at saturation. I expected that sleeping was the cause, and that spinning would lower the median.

## What remains

- `fleet-start` and the wave's CPU cost follow the same thread and the replication rounds. No change here was aimed at them alone.
- A task costs three writes of its slot, and two of them only record reports.

## A later profile

One recording of the leader in `mixed-wave` on ten machines has 1,652 samples of its thread. They are not filtered by phase, and the rows overlap.

| Part | Share of the samples, % |
|---|---|
| Reconciliation, with its writes | 30 |
| Apply, from all callers | 24 |
| Reports, with their writes | 19 |
| Putting a job, with its writes | 10 |
| Classifying changed slots | 8 |
| Lookups in `HashTrie`; in `IntTrie` | 8; 7 |
| Checking and writing plans | 6 |
| Replacing a slot in its worker's state | 6 |
| Offering freed workers | 3.5 |
| Writes to `HashTrie`, with their path copies | 2 |
| Collecting start latencies for the metrics | 2 |

By these shares, a free apply would make the leader at most 1.3 times as fast. Lookups in `HashTrie` cost four times as much as its writes,
so copying its paths once for each entry could save at most 2%. Both are estimates.

## A second round

### Method

The loop was written again, so its figures are not comparable with those above. One thread runs the controller on a scenario's trace at scale 0.5, with the
compiler flags of a trained server. Another encodes, applies, plans and reports in lockstep. After 30,000 changes of warm-up it measures 50,000 changes of `mixed-wave`,
4 to an entry, or 80,000 of `throughput`, 8 to an entry. It has no queue of commands, no early plans and no publication.

Each variant has its own JVM, and **the JVMs take turns of 400 changes**, so that all see the same load of the shared machine. Equal variants then differ by up to 7%, and
usually by 3%. Where a change leaves apply alone, the leader's time divided by the follower's is steadier: within about 2%.
The loop is deterministic, and every kept change ends with the same digest as the code before it.

### Result

The same commit with and without the nine changes below, in three JVMs each:

| For one change | Leader, µs | Leader, kB | Follower, µs |
|---|---|---|---|
| `mixed-wave`, before | 185, 183, 183 | 77 | 104, 103, 104 |
| `mixed-wave`, after | 146, 144, 140 (−22%) | 59 | 88, 88, 83 |
| `throughput`, before | 80, 82, 81 | 46 | 52, 54, 53 |
| `throughput`, after | 70, 74, 69 (−13%) | 36 | 48, 51, 47 |

**Real servers have not confirmed this.** Four pairs of small clusters ran side by side on an overloaded machine, with up to seven elections in a run. The CPU time of the
five replica threads together changed by +9%, +1%, +12% and −22%. The rate at saturation was not measured. If it follows the loop, `throughput` reaches about 10,000 changes a second,
which is half the target.

### Each change

In `mixed-wave`, one JVM each. A gain below 3% is within the noise.

| Kept | Leader's time | Allocation, kB |
|---|---|---|
| A write of a slot copies its worker's arrays once, and builds no lists of live tasks | −3% | −6.7 |
| Versions are compared by reference before their chunk ids are loaded, and the ids are filtered without a list | −6% | −2.6 |
| A freed worker skips the system jobs that its own index lists, without a search of each job | −7%; −3% relative to the follower | 0 |
| An edit applies a placement to a copy of the worker only if that worker gets a second. Held ports need no stream | −3%; −1% relative to the follower | −5.9 |
| A batch of reports is prefetched level by level | −4% | +0.3 |
| A transaction copies a node of the workers or the slots once | These three: −4% in both scenarios, as the mean of three and of two JVMs. None is measurable alone | −2.4 |
| A state remembers the job of its latest write, and a write that leaves a job visible does not search its namespace's members | | −0.1 |
| A job of up to 64 slots scans its flags, and has no bit set for each | | −0.6 |
| The `encoder` thread summarizes an entry for the events, the start latencies and the recent jobs | Not in the loop. Those took about 3% of a real leader's samples in `mixed-wave` before, and under 1% in `throughput` afterwards | |

| Not kept | Result |
|---|---|
| Interning equal placements and policies across jobs | +2% and +4%: hashing a message costs more than the shared object saves |
| Also prefetching the slots of a pass and the workers of an edit; then chunks; then the jobs, versions and keys of a round's commands | −1%, −1% and +1%, relative to the follower |
| No pass over a job when a report only ends an updated task | 0%; −2% relative to the follower in `throughput`. It changes the order of decisions |
| Default inlining | +1% in `mixed-wave`, −3% in `throughput` |
| No unrolling, unswitching or peeling of loops, for smaller code | +3% |
| Other prefetch instructions for allocations, at twice the distance | 0% and +2% |
| Parallel GC, for its cheaper barriers | −7% in `throughput`, in one JVM. Its full collections would pause the server |

### What this showed

- I expected time to follow allocation. It hardly does: 9% less allocation gave 1 to 3%, twice. The larger gains came from not loading cold records.
- Prefetching reports was rejected above because its gain was below the noise of that method.
- **A server without the trained cache pays for its compiler flags.** With the trap limits at 0, `throughput` took 110 µs against 90.
- The profile is still flat. In a real leader under `throughput`, passes over jobs are 28% of the samples, reports 24%, users' commands 21% and plans 6%. Everything outside
  the leader's rounds is 10%, so little is left to move to another thread. Twice the rate needs decisions on several threads.

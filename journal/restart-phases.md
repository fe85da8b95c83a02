# The phases of a restart

## Problem

On real machines a restarted server served after 3.8 to 6.6 s, five after 8.2 to 8.7 s, and one of `large-specs` after 19 to 28 s.
The last two figures were taken under a profiler. `-XX:StartFlightRecording` adds a module, which makes the JVM reject the trained
cache, so a restart must be timed without that flag.

## Phases

One restart in `large-specs --scale 0.3`, with about 200 MB of snapshot and the first three changes below. The machine was shared, so the
table has CPU times, sampled for each thread from `/proc` during the first 8 s. A phase cannot be shorter than its serial thread's time.

| Phase | Serial thread, CPU-s | Other threads, CPU-s |
|---|---|---|
| JVM, configuration, verifying the files, HTTP server | 1.1 | 0.2 to preload libraries |
| Loading the snapshot | 0.6 | 2.3 |
| Replaying, until the server has caught up | 1.2 | 0.5 to receive the log |
| The readiness rule | 0.3 s of waiting | |
| Throughout | | 14.4 in the compilers, 2.5 in the collector |

The compilers use more than all other threads together, although the cache has their profiles. On eight cores that alone is 1.8 s.

## Changes

A separate program opened one server's files, loaded the snapshot and applied the log, in a cold JVM without the cache. Three alternating runs each.

| Change | Before | After |
|---|---|---|
| Chunk trie built by partition in parallel, and messages read as views of one buffer: loading thread's CPU, s | 1.29, 1.30, 1.33 | 1.29, 1.18, 1.25 |
| The same change: MiB allocated | 1,147 | 958 |
| Replay is preferred to a fetch for longer | Fetched 201 MB, and discarded its own load | Replayed |
| The recorded server restarts during training, and a third of the jobs have chunks | | Not measured by itself |
| Records are inserted while the next batch is decoded: loading thread's CPU for the records, s | 0.70, 0.64, 0.70 | 0.60, 0.66, 0.61 |
| Files are verified through reused buffers: MiB allocated | 377 | 24 |
| Segments are created on their own thread | | Not measured |

- **Fetch or replay.** Applying 10,249 entries took 0.70 CPU-s cold and 0.44 warm. The transfer of 600 MB had taken 18 s, or 0.12 ms for 4 KiB.
  So an entry now counts as 4 KiB of content instead of 32, and as two jobs instead of six. Both assume that a full-size entry costs about twice as much as these.
- **Training** has a third round of its workload, which takes at most 25 s.
- **Segments.** During the replay the apply thread was busy for only 36 to 84% of each sample. The thread that reads old entries also filled and synced each
  new segment. That is a possible cause, not a confirmed one.

## Wrong guesses

I expected the insertions into the chunk trie to dominate the load. Building it in parallel saved about 5% of the loading thread's time; the rest is spread over
reading, decoding and the indexes. I also expected replay to dominate the restart, but by itself it costs half as much as the load.

## Wall times at full size

A server now logs the phases of its start. All figures below are diagnostic: the cluster had 24 cores of a host whose other eight were saturated by
builds, and `follower-restart` took twice as long as the 3.7 to 4.3 s of an idle host. **No run met a target.** Times are in seconds.

| Scenario, and target | Code | JVM, components | Files | Snapshot | Replay | Catch-up | Readiness | Total |
|---|---|---|---|---|---|---|---|---|
| `follower-restart`, 2 | Before | 1.1 | 0.3 | 2.1 | 1.8 | 1.8 | 0.3 | 7.4 |
| Nine such restarts in one run, three for each variant | Before, best | 0.7 | 0.2 | 1.6 | 1.5 | 1.0 | 0.8 | 5.8 |
| | Before, worst | 1.0 | 0.3 | 2.6 | 2.7 | 1.7 | 0.7 | 8.9 |
| | After, best | 0.9 | 0.4 | 1.1 | 0.5 | 0.9 | 0.2 | 4.0 |
| | After, worst | 1.8 | 0.7 | 1.9 | 1.1 | 1.2 | 0.4 | 7.2 |
| `full-restart`, 5 | After, under a profiler | 1.2 | 0.4 | 2.4 | 1.9 | 0.2 | 0 | 6.1 |
| `large-specs`, 5 | Before | 1.0 | 0.4 | 5.0 | 2.1 | 4.3 | 0.4 | 13.2 |

"After" also had the preload and the overlapped slot lists of the next table, which were not kept. The age of the snapshot differed between restarts.

- **One server is limited by the entries that one thread applies**: those since its snapshot, of its downtime, and of the start itself.
  They take 3.3 to 5.1 s of the rows before, and 1.6 and 2.7 s after. Even alone, with only 6,400 entries, a server needs 1.8 to 2.3 s.
- **Five servers are limited by CPU.** In its first 5 s each used 16.4 CPU-s: 8.8 in the compilers, 2.0 to decode the snapshot, 1.2 for the workers'
  handshakes, and 0.3 on the replica thread. In another run the reconnecting fleets took 10 to 12 cores for two seconds.
  There all servers served after 6.6 s, but the benchmark saw the last only after 8.8 s. The slowest starts of the two runs took 13.1 and 14.3 s, so the backlog is no shorter.
- **`large-specs` is limited by replay**, at 0.23 to 0.28 ms for each entry. Of the replica thread's samples, a fifth are in the content store and a fifth in slots.
  Alone, with 11,800 entries, a server needs 5.4 to 6.8 s. The scenario was not run again after the changes.

## Each change by itself

One server started alone from a copy of a full-size directory, with the trained cache, on eight cores. Each variant turned one change off, and the variants alternated.
The reference has a snapshot of 32 MB and 6,400 entries; the large one about 650 MB and 11,800. Figures are the median and the range of four or five runs, in ms.

| Change | Measure | Off | On | Kept |
|---|---|---|---|---|
| Another thread decodes and summarizes a backlog | Replay, large | 3,440 (3,060–3,640) | 3,140 (2,660–3,340) | Yes |
| | Replay, reference | 600 (580–910) | 610 (500–670) | |
| Five threads decode a snapshot, instead of eight | Their CPU, reference | 3,460 (2,710–3,880) | 2,800 (2,130–3,000) | Yes |
| | Files and snapshot, reference | 1,080 (910–1,190) | 1,000 (850–1,080) | |
| Flight Recorder's metadata loads only for a recording | Consensus thread's CPU | 187 (167–223) | 146 (121–153) | Yes |
| No recovery period after the first catch-up | Readiness, in a cluster: 6 and 12 restarts | 700 (480–810) | 360 (180–1,090) | Yes |
| The snapshot loads while the files are verified | Files and snapshot, reference | 1,110 (990–1,150) | 1,000 (850–1,080) | No |
| | The same, large | 2,920 (2,630–3,230) | 2,470 (2,230–3,000) | |
| Slot lists are collected while jobs are inserted (be43a688) | Files and snapshot, reference | 940 (860–1,120) | 1,000 (850–1,080) | No |
| A starting server fetches a stored snapshot that is 6,700 entries ahead, instead of 20,000 (3ee6d379) | Total, in a cluster: three restarts | 4,430 (3,960–7,210) | 5,250 (5,150–6,060) | No |
| The apply queue holds 2 MiB instead of 256 KiB | Replay, reference: three runs on 24 cores | 590 (570–630) | 660 (630–790) | No |
| `-Xms2600m` | Total, large: three runs on 24 cores | 6,010 (5,250–6,100) | 6,000 (5,410–6,550) | No |

- **Threads.** On 24 cores, the common pool's 23 threads used 4.3 to 4.9 CPU-s and loaded the reference in 0.85 to 1.04 s. Three threads used 1.1 to 1.2 CPU-s,
  and took 0.85 to 0.89 s. The likely cause is that profiled code updates counters that all threads share: with C1 alone, which keeps none, 23 threads used about 2.1 CPU-s.
- **Readiness.** A starting server had counted its backlog as lag, and so waited 300 ms after it had caught up. It now serves once a read barrier has passed
  and it has applied what its peers had reported one status earlier. Later lag still has the recovery period.
- **The preload** gains, but adds two tasks to each start, which changes the simulator's schedules. Four directed test cases then fail, and two empty tasks
  have the same effect, so the faults exist without it. They have since [been fixed](simulator.md), but the preload was not tried again:
  `RedundantPathsTest.faultsOfTwoFollowersDelayNoAssignment` has reports of 146 and 97 ms with seeds 1 and 10, against a limit of 80;
  in `DamagedStateTest.serverThatWaitsForAReloadRebuildsDerivedRecords` the reload succeeds, but its incident is not recorded within 7 s;
  and `LateCommandTest.renewalThatWaitedWhileTheLogStoodStillIsNotRecorded` finds no worker on the server that it chose.
- **The fetch.** I expected a peer's snapshot to save a second. In a cold JVM the transfer took 1.4 to 1.7 s, and the rest of the parsing 0.3 to 0.6 s.
- **Other wrong guesses.** I expected the short apply queue to leave the replica thread idle, but alone it is busy throughout the replay. Building the listener's TLS context
  on another thread showed no gain. Neither did `-Xmn600m`, small pages, `-XX:Tier3DelayOn=0`, or compiler threads of lower priority. C1 alone replayed in 1.2 to 1.6 s instead of 0.8 to 0.9.

## With merged replay and mapped parts

Full-size `mixed-wave` on a 32-vCPU EPYC virtual machine, with a follower that is killed for 5 s, a leader that is killed for 20 s, and a power loss of all five. Each build had one run on its own
machine, except that the first two shared one. Times are in seconds, from the servers' logs. *Load* is what remains of it after the files.

| Fault | Build | JVM, components | Files | Load | Replay, catch-up, readiness | Total |
|---|---|---|---|---|---|---|
| Follower | `393d576c` | 0.9 | 0.4 | 1.9 | 5.1 | 8.3 |
| | [Merged replay](merged-replay.md) | 0.9 | 0.4 | 2.5 | 1.5 | 5.3 |
| | All changes, **without the cache**; two restarts | 2.1, 1.7 | 0.9, 0.5 | 0.5, 0.7 | 3.1, 1.6 | 6.5, 4.5 |
| Leader | `393d576c` | 0.8 | 0.4 | 2.6 | 4.3 | 8.1 |
| | Merged replay | 0.8 | 0.5 | 2.7 | 1.6 | 5.5 |
| | All changes, without the cache | 1.8 | 0.5 | 1.1 | 2.4 | 5.8 |
| All five, the last | `393d576c` | 1.3 | 0.6 | 7.0 | 5.6 | 14.5 |
| | Merged replay | 1.2 | 0.5 | 7.9 | 1.9 | 11.4 |
| | All changes, without the cache | 2.6 | 1.5 | 0.5 | 8.2 | 12.8 |
| | All changes, on a host that withheld three cores | 1.7 | 1.6 | 0.7 | 8.0 | 12.0 |

"All changes" adds [rounds](snapshot-rounds.md), [mapped chunks](mapped-content.md), and three that were not measured by themselves:

- The load starts before the components, on eight threads, and its result is used if the log then verifies the same files. The simulator does not take that path, so its schedules are unchanged.
- Files are verified through direct buffers, with one checksum instead of two.
- The listener for workers opens after the load. After the power loss, each server had spent 12 CPU-s on handshakes and 14 to 17 in the compilers, and 3.7 on its snapshot.

The rows without the cache were an accident: a new default of the heap made the JVM reject it ([N1140](heap-size.md)). The live heap was 706 and 595 MiB in two runs, against 804 and 815. The collector's flags changed in between too.

| Tried | Result |
|---|---|
| Four compiler threads; a first heap of 2 GiB; no replay of the cache's profiles | Two restarts each, without the cache: 5.2 and 4.7; 5.4 and 6.4; 6.2 and 6.9. That is within the spread |
| The listener opens only once the server serves, or 4 s after the load | Five servers served after 7.7 and 9.2 s instead of 12.0. But that run stopped 159,844 healthy tasks. It had three power losses within 64 s, a host that withheld three cores, and clients that a bug kept from returning to a server, so the cause is not known. Not kept |

**A wrong guess:** that a restart of all servers waits for their disks or their loads. Most of it is the machine's processors, which five cold JVMs share with 24,000 handshakes.
Three of the five also began to fetch a snapshot, because a peer that was still loading reported an empty state, which made the fetch seem free (N1141).

## What remains

Not built: cheaper handshakes, fetching only the records and the missing chunks, and decoding jobs on first use. `large-fleet` was not run.

# Admitting reads by processor and memory

## Problem

Fifty concurrent requests for `/v1/discovery/prometheus` at 250,000 tasks ended every server with `OutOfMemoryError`. The
limits counted requests and queue entries, not bytes. A finished response was encoded into one array (56 MiB here) and handed to
Vert.x, and its request stopped counting at that moment, although the bytes stayed until the client read them. `/metrics`
waited in the same queue as the scans, for 13 s.

The same kind of fault had relatives, found by reading the code:

| Relative | What it could hold |
|---|---|
| Any buffered response that is not read, also `/openapi.json` without a token, pipelined on one connection | Unbounded |
| Four stalled readers of long pages | Every streaming thread for 30 s, so no backup |
| A body of 8 MiB that is `{},{},...` | 2.7 million records once parsed, about 270 MB for each of three threads (computed) |
| A worker with 20,000 tasks, or a job with 100,000 slots | The event loop, while it was rendered |
| A read that got 429, in the Java client | Every later write of that client, which queued behind it |

## Choice

Each read estimates the records that it will visit, from the state that it is about to read.

| Class | Records | Runs on | Waits at most |
|---|---|---|---|
| Inline | Up to 256 | The event loop | |
| Lookup | Up to 5,000 | Its own lane | 0.9 s |
| Scan | More | Its own lane | 0.6 s |
| Monitoring | | Its own lane | 5 s |

A lane gives out 8 permits, and a read keeps its permit until its last chunk is written, so the permits bound states, pages
and buffers. Only 2 of them may compute. One that waits over 20 ms for its client gives up the processor but not the permit.

- **A timeout, not a queue length.** A full queue refuses at once, and a client that retries at once then spins the event loop.
  Waiting 0.6 s before the 429 slows such a client down at no cost.
- **Flows take turns.** A flow is a token and an endpoint. In one FIFO queue, Prometheus would win about one permit in a hundred
  beside 170 loops. Within a flow the newest read goes first, since the oldest is about to expire.
- **Stalled clients are evicted only under pressure.** A timeout short enough to protect others would break `curl | less`. So a
  client has 30 s for each chunk, but 1 s while another read needs its permit or its memory.
- **Complete responses are charged until they are written,** at 32 MiB in all. Vert.x closes a connection only after its queue is
  flushed, which a stalled client prevents, so an eviction closes the Netty channel beneath it.
- **A parsed body is charged 32 bytes for each JSON token,** and has at most 750,000 tokens.

Not built: encoding in steps on the event loop, without a thread for each response. It needs a resumable form of every
encoder, the backup's too, and saves eight idle threads. Lowering the threads' priority was rejected, because a thread that is
not scheduled delays every safepoint.

## Numbers

`bin/tiller-bench run wave --with readers`, at full size. These are single runs on 32 cores that other work kept at a load average of
30 to 60, so the latencies serve for diagnosis only. The counts are reliable.

**First version**, with the limit of a lookup at 10,000 records: no server failed, the live heap was 283 MiB, and 4,784 responses and
29,777 refusals were sent. But a profile of one server showed that reads took too much:

| Thread | CPU samples | Allocated, MB | Largest part |
|---|---|---|---|
| Scans | 2,138 | 7,543 | Plans of 100,000 tasks: 4,178 MB |
| Lookups | 1,506 | 4,847 | Lists of 8,000 workers: chunk buffers 2,299 MB, page selection 1,670 MB |
| Replica | 941 | 6,553 | |

The wrong guess was that a list of workers is small. It ran in the second lane, so reads had four cores. Guava's `least(k)` allocates
2k references at once, 2 MB for `limit=250000`, whatever the list's length. And every chunk had a new buffer.

So lists of workers became scans, two chunk buffers are reused, a selection grows with its content, and a lane's second permit
computes only while the lane's average stays below 1.25 cores. The parallel visit of all tasks, with up to four more threads, was removed.

**After those changes**, one full-size run on a quiet machine (fcd5935) had `readers` beside `blocked-jobs`, `regexps` and `chain`. Once those
three were submitted, the other jobs' p99 was 50 to 70 ms (target 30). The first byte took 616 ms at p50, 1,176 at p99 and 4,364 at most
(target 1,000), and `/metrics` 124, 961 and 1,051 ms (target 250). **These targets are missed.**

Two later changes have not been timed on a quiet machine. A preview no longer rewrites every slot of its job to end the stopping tasks, or retains its
writes. And a server scrapes its own metrics once after its start, on the guess that the slow scrapes were each server's first.

A run at a quarter of the size, at a load average near 100, had no violation, and its profile shows what remains. Plans of 100,000 tasks were
624 of the scan lane's 653 CPU samples and 2,519 of its 2,544 MB. A plan runs the real scheduler on a copy of the state, so:

- it takes seconds, and its answer cannot begin earlier;
- its copy survives collections, which probably causes the long pauses that the wave sees;
- a third of its time went into `Candidates.markWorkers`, because each of its evaluations lists the workers of all tasks placed so far.

The next steps would be a preview that counts placements without building their records, and turns that are weighted by processor time, so
that plans get a fifth of the lane. Neither was built.

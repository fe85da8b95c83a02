# Small changes beside large jobs

The pacing described here has since been replaced; see reconciler.md and bulk-work.md.

## Problem

A job changes in chunks of 500 slots, so that small changes pass between them, and a single-threaded
loop had shown no step above 35 ms. I took that as enough. The `hard-jobs` scenario, on a real cluster
under the wave, showed otherwise: while a job of 100,000 tasks was updated, the other jobs' changes
waited up to 8 s.

Two things added up. Each pass scans all of the job's slots, about 25 ms at that size, and there was a
pass for every chunk and for nearly every batch of reports. And nothing limited the job's share: its
chunks filled the log, the followers and the gateways, and a job's changes are sent in order, so 100 ms
of queueing became seconds for the busiest jobs.

## Options

- **An incremental census**, cached for each block of 256 slots. It removes the scan but not the second
  cause, and backoff, drains and system jobs depend on more than the slots. Not built.
- **Pacing.** After a pass, the job waits 0.7 µs for each slot that was scanned and 50 µs for each that
  was written, if that comes to 20 ms or more and users changed another job in the last second. Chunks
  grow to a fiftieth of the job, which bounds the number of scans. Chosen.

## Results

One run each, seed 1, 24 cores of a shared machine. The second run met a quieter host (its median before
the first large job was 4 ms, against 9), so the small differences mean nothing. Each cell is the worst
second's p99 of acknowledgements, which are nearly all the wave's, and the time until the large job's
last start, in ms.

| Workload | Unpaced: others | Unpaced: the job | Paced: others | Paced: the job |
|---|---|---|---|---|
| New job of 10,000 tasks | 200 | 268 | 22 | 715 |
| System job on 8,000 workers | 608 | 708 | 89 | 652 |
| Growth to 100,000 tasks | 4,212 | 7,053 | 90 | 8,975 |
| Scaling it ten times a second | 109 | | 19 | |
| Updating it | 8,312 | 8,686 | 131 | 8,601 |
| Purging it | 4,565 | | 79 | |
| Whole run | 5,792 | | 52 | |

The price is that a 10,000-task job takes 0.7 s instead of 0.3 s during a wave. The worst that is left is
the scan itself: each pass over the largest job still stops the controller for tens of milliseconds.

## Starved priorities

The dirty queue is ordered by priority, and new commands were slowed only above 2,048 queued jobs. So a
saturated leader kept the queue just below that, and it held the lowest priorities for as long as the
load lasted. This was found by reading the code, and its fix was not measured by itself. Now a step
takes six commands instead of 64 whenever the previous one left more than 32 jobs dirty.

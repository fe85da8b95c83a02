# Downloading before the stop

## Problem

An update stopped the old task, and its successor then downloaded its image. With an image of 300 MiB on loopback the slot was down for 4,380 and 5,990 ms, against 62 and 147 ms for a start from the cache.
A download that failed kept the slot down through three attempts and the revert. A drain did the same on the next worker.

## Options

Only the last was built, so the others have no numbers.

| Option | Why not |
|---|---|
| Create the successor at once, and withhold its predecessor's stop, as `shutdown_delay` does | A `stop_reason` is never reset, and takes the task out of discovery. A failed download would have to undo it. A drain has no successor yet |
| A task that only downloads, in an extra slot | It would reuse placement and reports, but summaries, views, events, quotas and discovery all count tasks |
| The leader asks workers outside the log, and keeps the answers in memory | No entry at all, but a second reliable channel with its own retries, and no other server could say what a rollout waits for |
| A list in the worker's record | Every such write is serial, and is applied alone |
| In the assignment | It lists the slots that have a task on the worker. A drain's next worker has none |
| **`Slot.download`: a revision, a worker and a status** | Chosen. One record serves updates and drains, and a start clears it |

## How it works

A slot that is `OUTDATED` or `DRAINING` is also `DOWNLOAD_DUE`, `DOWNLOADING` or `DOWNLOADED`, and only the last lets its task stop. I first meant to withhold `OUTDATED` itself, but the budget counts that flag for `max_surge`.
A slot is `DOWNLOADED` without any record if the next task has no image or artifact that its worker lacks, below feature level 4, and in an update on a worker without the capability `prefetch`. Such jobs get no further entry.
Any other slot is written twice more, for the order and for its result.

`DownloadSync` runs on the thread of the tasks' inputs, which has the registry secrets already. It compares states every 100 ms, and only the slots of jobs with downloads. Both directions carry whole lists, and a difference is forwarded until it is gone,
so a new leader, gateway or agent needs no recovery. Assignments and grants are unchanged. A rollout's first stop comes up to 100 ms later than its download alone would make it.

**A slot that changes its worker** asks a planner first (`DESTINATIONS`), and then starts on that worker if it still fits. No capacity is reserved: a reservation would be one more kind of claim, and losing the worker only costs the old gap.
The search leaves the departing task out of the spread, or every group would look equally full. A drain chooses only once its budget allows the stop, so that it sees the earlier moves. If no worker has room, the task stops as before.

**A failure may be the worker's.** Stopping the task anyway once the version is healthy elsewhere would cost availability in a registry outage. So a failed download moves to another worker, twice, and the task follows a success.
A system job cannot move. Its rollout passes a tenth of its workers, or one, as it does for failing tasks; these keep the old task until a repeat succeeds.

**Bounds.** A rollout has `max_parallel` downloads at a time, as many as it had before, and a few failed ones do not count. A download that is only being repeated does count, or a registry that answers 429 would get the whole fleet.
A worker runs four transfers for each namespace and host. One limit for the worker was rejected, because a stalled source would then block every other team's starts.

A preview has no workers, so it skips downloads (`ProposedState.isPreview`). Otherwise `job plan` would show nothing to replace.

## Results

| One real worker, on a loaded machine | Gap of an update to 300 MiB | A start from the cache |
|---|---|---|
| 0.3.0, two runs | 4,380 and 5,990 ms | 62 and 147 ms |
| This change, one run | 103 ms | 101 ms |

On real processes, an artifact that answered 404 was tried on both workers, the old task ran throughout, and the rollout was reverted at its deadline with curl's message. A drain with a download of 3 s stopped its task after it, and the successor ran 0.3 s later.

A worker of 0.3.0 was updated as before. Its drain waited for the download on a worker of this version.

`DownloadTest` scripts the cases in the simulator. Negative seeds give every job an artifact that takes up to 1.5 s, and fails for a third of the versions; the other seeds are unchanged. Seeds -600 to -101 passed.
The progress checker needed one more rule: a system job's task may stay outdated on a worker whose download fails.

## Limits

- A rebalance, and a move for a changed attribute of a worker, still download after the stop. So does an update with the same images that moves a task for its spread or its size.
- A gang stops all its tasks at once, and downloads afterwards.
- Nothing bounds the pulls of a whole cluster. A wave of new jobs has up to four on every worker for each namespace.

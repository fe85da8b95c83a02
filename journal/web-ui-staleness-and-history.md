# The web UI: old data, fast logs and ended tasks

A trial in a browser found pages that looked healthy without a quorum, a log 23 s behind that said "following",
and a reverted job whose failed task "does not exist" after a server's restart.

## Old data is marked for each request

Each poller names the elements that it fills. They turn grey when its request fails or is 5 s overdue, and a banner
gives the age. One mark for the whole page was simpler, but without a quorum the table of servers and the charts are
current while everything else is not, and that table's red badges are what the operator needs.

Sign-in used to store any token and wait for a 401. Without a quorum an unknown token gets 503, so the page stayed
signed in and empty. It now stores a token only after `GET /v1/token` has accepted it, which also gives it the role.

## Logs skip to the end

The page read one chunk of at most 256 KiB a second, so anything faster fell behind without bound. Reading until the end
would never finish on a fast enough log. It now reads up to three chunks, then the last 64 KiB, and marks the gap.
With a task that wrote up to 500 KB/s in lines of 9 bytes, the last line was under 2 s old after 15 s (one run, on a busy machine).

Both streams are shown together. Choosing stderr when stdout is empty would still hide the error of a task that wrote both.

## Ended tasks

Ended tasks come from each slot's last end and from the change log, which has 16 MiB and is not in snapshots. A revert
replaces the slot's last end. The rollout now records the task that failed it: one record for each failed job.

A worker's lost tasks still come from the change log alone, so a wave of changes or a restart can drop them. Replicating
them would add a record for each task exactly when many workers fail. That was not built or measured.

## The worker map

Six colours put 1,071 of 2,000 workers in one. Quantiles would separate them, but would draw a uniformly full cluster in
the colour of an idle one. The scale is now continuous and absolute, over several hues.

## Load times of 0.1.0

From navigation until all data is shown, in headless Chromium over loopback, three loads of each page.
The cluster was `tiller dev --simulated-workers 8000` with 40,000 jobs, 260,000 tasks and 300 job updates
a second, on a 32-core AMD EPYC machine that also ran other work.

| Page | Time |
|---|---|
| Overview | 217 to 237 ms |
| Jobs, with or without a filter | 124 to 228 ms |
| A job of 3,000 tasks | 138 to 168 ms |
| Workers | 192 to 212 ms |
| A worker, events, repairs | 97 to 141 ms |
| A task | 289 to 449 ms |

They were not measured again after these changes.

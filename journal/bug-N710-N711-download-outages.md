# N710, N711: a stalled download waited for an hour, and a failed one was charged to the job

## Problem

One stalled layer kept every task of its image `starting` until skopeo's total timeout of one hour. A registry that answered 502 for 20 s used up a batch job's
attempts in 4 s, and reverted a correct update. Both come from one cause: the supervisor ran skopeo or curl once and took the result as the task's.

The tools' own options did not help. With `--retry-times=2`, skopeo 1.9.3 failed at once on a 502, a 429 and a truncated layer alike. curl's
`--retry 2` gave up after 3 s, and did not repeat a truncated response. skopeo has no timeout for progress.

## Decisions

**One loop for both programs** (`TransferRetrier`), inside the shared download, so that a hundred waiting tasks cause one request.

**Progress is the size of the download's directory.** It needs nothing from the program. `/proc/PID/io` would also count keep-alives and repeated error
responses, and skopeo prints progress bars only to a terminal. A hanging credential helper is a stall too, so the whole process tree is killed.

**The stall timeout starts at 60 s and doubles.** A caching proxy may send nothing until it has the whole layer, which a fixed timeout would abort for ever.
It is not 30 s, because skopeo itself sleeps about that long on 429s without `Retry-After`, and the task would then show a stall instead of the rate limit.
The total timeout is gone: a large image on a slow link is no error.

**Transient failures are listed, and anything else is permanent.** The server had the opposite rule, for which a wrong guess cost only retries. On a worker it would turn
a wrong architecture or a full disk into an endless wait. A mock gave 38 failures at the ping, token, manifest, configuration and layer; the texts are in `SkopeoErrorsTest`.
One surprise: if `/v2/` fails and `/v1/_ping` answers, skopeo hides the status behind "can't talk to a V1 container registry". The server now uses the same list (`SkopeoErrors`).
A name that does not resolve counts as transient, since curl does not tell a mistyped host from a DNS outage.

**The cause is shown in fixed words.** Go's errors contain ephemeral ports and signed URLs. Each changed report is a write to the log, and is shown to `read` tokens.

**What ends the wait.**

| Option | Verdict |
|---|---|
| Wait for ever | The first design. One worker with a broken proxy would then hold a slot for ever, where the old failure had moved it to another worker |
| Fail the start after some minutes | A long outage would again use up attempts |
| A new stop reason | Needs a feature level and new rules in the controller |
| End the task as `WORKER_STOPPED` after 5 minutes without getting further | Chosen at first, and replaced for [N930](bug-N930-endless-download-retries.md). That reason already uses no attempt and prefers another worker, also on servers of 0.3.0 |

On real processes, a batch job with `attempts: 1` whose worker had a broken proxy completed on another worker after 327 s.

**N840.** With `restart.at_most_once`, every `WORKER_STOPPED` gave the slot up, so an outage of over 5 minutes failed such a job. The report got `ran_no_command`, and such an end used no attempt. N930 removed that field again.

| Option | Why not |
|---|---|
| Exempt a report without `started` | An init command or a sidecar may have run, and an agent sends the same report for a task that it does not know |
| Report `START_FAILED` for such a job | That gives one further attempt, and none with init commands, sidecars or a volume |
| Set the field whenever the supervisor has seen no start | It hears of no sidecar's start. A wrong exemption would repeat work, which is worse than a failed job |
| Set it only when the task gives up a download | Chosen: all downloads precede the first command |

So a task that is preempted or drained during its download still gives its slot up. `atMostOnceRepeatsATaskThatOnlyWaitedForADownload` failed with only the field added.

A rollout still fails at its `progress_deadline`: the revert then restores the slots from a cached image.

A task also waited for its items in order, so a wrong checksum stayed unreported behind an image that was still being pulled. Any permanent failure now ends the wait.

## Tests

`DownloadOutageTest` (all 7 cases failed before the fix), `TransferRetrierTest` and `SkopeoErrorsTest`.

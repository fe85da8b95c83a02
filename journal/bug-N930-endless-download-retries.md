# N930, N931: a job with a mistyped artifact host never ended

**Found by** a model that tested the fix of [N711](bug-N710-N711-download-outages.md) on real processes. A batch job with `attempts: 1`, `timeout: 30s` and a host that does
not resolve was still `pending` after 6 minutes, with its second task. So was one whose registry refused connections.

**Cause.** After 5 minutes the task ended as `WORKER_STOPPED`, which uses no attempt, and `timeout` covers no download. Only a rollout has a deadline, so nothing
ended a batch job, and whatever waited for it waited for ever. The same choice had caused N840.

**Fix.** The end of the retries is an ordinary `START_FAILED`. That deletes an exception class, two branches, and N840's field `ran_no_command`.

| Option | Verdict |
|---|---|
| Treat a name that does not resolve as permanent | curl does not tell it from a DNS outage, and a mistyped port would still wait for ever |
| Count such ends in the slot, with a limit of their own | A second restart policy, and a feature level |
| `START_FAILED` after 5 minutes | A slot leaves a worker with a broken proxy after two failures, which is later than the default `progress_deadline` |
| `START_FAILED` after 2 minutes | The third stall timeout, of 240 s, would never be used, so a caching proxy would have only 120 s |
| `START_FAILED` after 150 s | Chosen. An attempt takes 150 to 180 s, so a slot moves within 6 minutes, and three failures name the cause before the deadline of 10 |

**Cost.** An outage that outlasts all attempts fails the job: over 7 minutes with the defaults, and 5 with `attempts: 1` or `at_most_once`. Such a job gets no second attempt if it
has init commands, sidecars or a slot's volume, so it outlasts only 150 s. A source that stalls takes 7 minutes for each attempt.

**N931.** With `progress_deadline: 20s`, the rollout failed with "no task became healthy", and the revert turned the waiting task into `stopped`, `updated`. No status named
the download any more. A task that the servers stop before its start now keeps its activity as its detail, as one with failed checks already did. The rollout's own message
is not redacted for `read` tokens, so it cannot hold that text.

**Tests.** `TransferRetrierTest.lastingOutageEndsTheTransfer` and `TaskSupervisorTest.taskThatIsStoppedBeforeItsStartReportsItsActivity` failed before.
`BatchCompletionTest.atMostOnceRepeatsAFailedDownloadOnce` covers the servers' side, which is unchanged.

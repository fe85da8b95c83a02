# N729: the failed slot of a large batch job is hard to find

**Fixed in 0.4.0.** `job status` lists failed slots first, and their logs are kept ([batch arrays](batch-arrays.md)). The release check found the second row still open: only the API had
the filter. `task list --failed` now passes it on. It is not a value of `--state`, because a failed task's state is `stopped`. The text below describes 0.3.0.

**Reproduction.** On `tiller dev --servers 1 --workers 1`, run a batch job with `count: 300` and `restart: {attempts: 1}`, in which only slot 0 exits with code 7.

| Command | Result | Cause |
|---|---|---|
| `job status` | It counts one failure, but lists 50 completed tasks and omits the failed one | `JobCommands.renderNewestTasks` lists live tasks and then stopped ones by descending id, whatever their stop reason |
| `task list --state failed` | `Invalid value for option '--state'` | `TaskState` has only phases. A failure is a stop reason, for which the command has no filter |
| `GET /v1/tasks/1/logs` | 502, "has not started on this worker, or its directory has been deleted" | A worker keeps the directories of 200 ended tasks. `FileLogReader` reports a missing one only as text, and `TaskEndpoints.renderLog` maps every error to 502 |

**Workaround.** `tiller task list --job JOB | grep failed` finds the task. Its deleted log cannot be recovered.

**Test.** `FailedSlotStatusTest` is an expected failure for the first row, with 51 slots: the first listed task is the completed one of slot 50. The other two rows have no test.

# Arrays under a quota, and their failed slots

**Problem.** 500 shards were refused under a quota of 32 cores, because the quota was charged for `count`. One failed shard meant running all 500 again, and after a server's restart the failed attempt could not be found.

## `parallelism`

| Option | Why not |
|---|---|
| A moving window: only the slots below `parallelism + ended` exist | It needs no check at a start, and never visits the tail. But a lowered limit, or `--failed`, leaves live and ended slots above the window, and then more than `parallelism` unfinished ones inside it. It would need the check as well |
| The live count of the job's summary | It is derived, so a stale value (F2) would stall or overrun the job |
| **An allowance from the slot table: `parallelism` minus the `LIVE` flags** | Chosen. The canaries already work this way |

Only the first was worked out on paper; none but the last was built. `JobEdit` enforces the allowance, since every start passes it. Requests to the placer and the test for bulk work are capped by it, so an array of 100,000 with a limit of 8 is a small job to the leader.
The table classifies the empty slots once for each leader, and holds 8 bytes for each.

Two consequences were not obvious:

- **A successor in place is a start too.** One file can lower `parallelism` from 32 to 8 and quadruple `cpu`, at the same quota. Replacing all 32 tasks in place would have used four times the quota.
- **The quota's excess assumed that slots from `count` up are surplus.** With a limit, any index may run, so such a job is charged the larger of its limit and what its tasks hold.

**Last attempts run at the end.** An independent tester (a model) saw slot 3 of 30 fail after 1 s, and get its second and last attempt only after slot 29. The manual said that the lowest waiting slot starts.
The cause is the rule of S18: a last attempt is requested after the slots that need not avoid its worker, and an array has such slots until its end.

| Attempt | Result |
|---|---|
| Apply that order only among the lowest slots that the allowance covers | Slot 0 ran next, on another worker, in two tests. But by reading, a last attempt that waits for another worker's batch task then uses up a position, so `parallelism` of them stall the array beside an idle worker |
| The same, with the old order while the job is blocked | The array stalled in a test: recording a blocked reason gives the job no pass, so its request stays |

The old order loses no throughput, so it stays, and the manual now states it. `lastAttemptThatWaitsForAnotherWorkerLetsHigherSlotsStart` guards against the stall.

## `job restart --failed`

Clearing each failed slot would write up to 100,000 records in one entry. The job has a counter instead, and a slot's failures count only if they carry its current value.
Comparing the task's job version was the first idea, and is wrong: a task that runs during the command, and fails later, would get new attempts that nobody asked for. Under `at_most_once` that repeats work.

## Records and logs

A slot copies its last failure into a list of three when its next task is placed. That is the one place that precedes every overwrite of `last_end`, and it has the state, so it can respect the state budget.

A worker kept its 200 newest directories, so 200 successful shards displaced the one failure. Failed batch tasks now have a limit of their own. Crash-looping services are left out, since they would fill it.

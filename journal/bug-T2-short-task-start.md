# T2: a task that exited at once had no start time

**Found by** an independent tester of the test suite (a model). 87 of 300 tasks that ran `true` had no `started_at` and no
`task.running` event. On a busy machine that failed `RealProcessTest` and `WebUiTest`, each in 2 of 4 runs.

**Cause.** The supervisor, the agent and the gateway each keep only a task's latest report. The report of the end
replaced the unsent report of the start, and did not say that the command had run.

**Options.**

| Option | Result |
|---|---|
| Queue both reports | Three queues would change, and an agent that restarts still sees only the latest report |
| Infer the start from the stop reason | `failed` can be an init command's, and a stopped task may or may not have started |
| A flag in the report of the end | Chosen |

**Fix.** `TaskReport.started` says that the command has run. `TaskReports` then commits the start in a transaction before the
end, so the event and the latency sample come from the usual code, and the slot's volume counts as created. A task that is already
stopping only gets the start time. For a supervisor of 0.2.0, which lacks the flag, `completed` implies the start; its
tasks that fail at once can still lack one.

**Test.** `ShortTaskApiTest`. Without the fix, its case with exit code 7 failed. On real processes, 300 of 300 tasks have a start time.

**Cost.** One more slot record in the log for such a task, as for any task that runs longer. Its `started_at` equals its `ended_at`, because both are the leader's time.

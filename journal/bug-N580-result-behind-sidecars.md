# N580: a completed batch slot ran again if its worker was lost while its sidecars stopped

**Found by** an independent tester of the workers (a model), who saw five batch slots complete twice under random faults, and by a repetition
of that run that also recorded the drains and each task's end. The repetition had nine repeated runs:

| Runs | What happened | Verdict |
|---|---|---|
| 5 | A drain's deadline passed before the main command ended. As PID 1 it ignored SIGTERM, and exited with 0. | Documented: an exit after the stop signal is no completion. |
| 4 | The agent was killed 3 to 9 s after the main command had exited, and stayed away for longer than the lease. | This bug. The worker had reached its servers after the exit. |

In the tester's own run, an agent was killed or paused 4 to 7 s after three of the completions, and 0.3 s after a fourth. The fifth fits a drain:
its successor started 12 s later, and its agent was paused for only 2 s. That run recorded neither drains nor the tasks' ends, so its cases are not proven.

**Cause.** A task's result was reported only with the exit of its last process. A sidecar that ignores SIGTERM, as a container's PID 1 does by default,
delays that by `stop_timeout`, which is 10 s by default and up to 1 h.

**Fix.** If the sidecars still run after 200 ms, the worker reports `TaskReport.completed`, and the servers record it in the task. The task keeps its
slot and its resources. If it is lost, the slot's last end is a completion. The log entry keeps the reason `lost`, so that apply still verifies the lease's expiry.

**Failed attempt.** The first version passed its unit tests and failed on real processes, because the agent sent only reports that change a task's health.

**Test.** `LeaseExpiryTest.lostBatchTaskRunsAgainUnlessItsCompletionIsRecorded`, `TaskSupervisorTest.completionOfABatchTaskIsReportedWhileItsSidecarsStop`
and `AgentTest.completionIsResentWhileTheTaskIsListed` failed without the fix. On real processes, with the agent paused 3 s after the exit, the command ran twice
before the fix and once after it.

**Cost.** Two new fields, of which the stored one needs feature level 3. While a completed task's sidecars stop, it causes one write, and one small report with each renewal.

# N531: a canary that had died with its worker could be promoted

**Found by** an independent tester of the scheduler (a model), on real processes, as a gap in the fix of [N126](bug-N126-promotion-of-failed-canary.md).

**Symptom.** A canary's worker crashed and returned. The dead task was listed as healthy again, and `job promote` succeeded, while discovery omitted the task.

**Cause.** The check of the canaries and the views of tasks and jobs read the task's last report, without comparing its incarnation with the worker's.

**Fix.** They count a task as healthy only on its worker's current incarnation, as discovery and the availability budget do.

**Test.** `CanaryTest.canaryOfAnEarlierIncarnationOfItsWorkerIsNotPromoted` and `TaskEntryTest.taskIsHealthyOnlyOnItsWorkersCurrentIncarnation` failed without the fix.

**Cost.** A job's summary looks up the worker of each task, which was not measured.

## The rest: a task on a silent worker was shown as running

The task and its job stayed `running` until the lease ended, and on a paused or dead worker also healthy. `job run` of the unchanged job exited with 0.

A task's state is now unknown while its worker is not `ready`, or has another incarnation (`LeaseStates`). An [unresponsive](bug-N704-silent-worker-gets-tasks.md) worker does not count,
because that mark may be wrong for a few milliseconds, and alerts would follow it. So a silent worker's task is still shown as running for about 5 s.

| Question | Options | Choice |
|---|---|---|
| How to say it | A new `TaskState`, on which clients of 0.3.0 fail; or new fields | `state_unknown`, `lease_ends_at` and `tasks.unknown`. `state` is the last known one |
| The job's status | Keep `running`, and let the new CLI test the count; or omit unknown tasks from the started ones | The job is `pending`. The CLI of 0.3.0 then shows that too, and a job whose extra slots have replaced the tasks is `running` |
| When the lease ends | Store the time at which the worker left `ready`, which is up to 6 s late and needs a feature level; or use the server's timeline of applied sequences | The timeline (`LeaseEnds`). Its ages are lower bounds, so the time is never too early on that server's clock. Servers may differ by a second |

The job's status and metrics now visit its slots, which was not measured either. `job run` of a system job waits for a silent worker until its lease ends.
Discovery and the check of canaries are unchanged: one server can mark a worker as disconnected, which must not remove its addresses.

`UnknownTaskStateApiTest` failed without the change. With real processes and a paused agent, the CLI showed the lease's end as 19 s after the pause, and `job run` returned a second
after that, once the replacement ran. The CLI of 0.3.0 read the same answers.

# N631: a task whose launch was never sent kept its capacity (fixed)

**Found by** the simulator at `8ea7831e`, in the seed 7406810, as a system job's slot that stayed empty although it fitted.

**Cause.** The system job was innocent. Another job had a task on that worker, on record but never launched. A gateway had withheld its launch, and the job's spec was destroyed before the worker had fetched it.
The worker then requested the launch for ever, and every gateway answered with nothing. An assignment lists such a task as unknown, which makes the worker end it, but the damage changed no slot, so no assignment followed.

**Wrong guess.** We first took it for the checker's fault, because a quarantined job rightly keeps the capacity of its tasks. A print in `TaskTable` showed one listing of the task, as withheld, and no other.

| Option | Verdict |
|---|---|
| The leader stops a quarantined job's unstarted tasks | Not built. It would also stop a task that runs and whose report is on its way, and a quarantined job gets no replacement |
| The leader rewrites the slots, so that an assignment follows | Not built. The gateway also skips a task whose launch it has listed, so two rules would change |
| The answer to the request names the tasks that have no launch | Built. Only the worker knows whether it lacks the launch, and it ends only those tasks |

Agents of 0.3.0 ignore the new field, and servers of 0.3.0 do not send it, so the fix needs both upgraded.

**Test.** `DamagedStateTest.taskWhoseSpecIsLostBeforeItsLaunchIsRequestedFreesItsCapacity` fails without the fix. Its first form failed with the fix too: its file repeated one character, so the launch was small and never withheld.
It was not run on real processes.

**Cost.** One field of `TaskLaunches`.

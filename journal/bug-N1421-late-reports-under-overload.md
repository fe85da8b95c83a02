# N1421: under overload, a rollout replaces running tasks whose reports are late

**Fixed for tasks without a report; see the end.** The late reports took 20,000 workers on separate machines, three times the load that the cluster can take, and a server's power loss.

**Symptom.** One of two [runs of `target-wave`](entry-interval-and-release-runs.md#target-wave) had 35 `budget_exceeded`. An earlier one had four.

**What the records show.** I traced the five that were printed, in four jobs. In each, a scaling had started the tasks 5 to 8.5 s before the job's next update was acknowledged.
The update at once stopped more of them than `max_parallel` allows, and replaced the rest in turn. For example, of 26 tasks that started within 0.1 s, seven stopped together 7.5 s later.

All five lie between 45 and 64 s into the run. Around that time 11,226 of the workers, on every fleet host, logged late grants: 5.8 s at the median, and 19 s at most. No lease expired, but there was no slack left.
Each server has two loops for its workers. On the three followers that had most of them, those ran or waited for a CPU 70 to 85% of the time. The followers also had mixed collections of 0.1 to 0.6 s, and the handshakes of the workers that moved.

**Cause.** A rollout replaces a task that is not known to be healthy at once, [without using the budget](../docs/availability.md#the-availability-budget). Reports take the same path as renewals, so they were probably as late. The leader's view of those tasks was not logged.
So the servers followed their rule, and the job still had fewer running tasks than its budget promises. The run's one `needless_extra_slot` is from the same seconds, and was not traced.

**Options at the time.**

| Option | Cost |
|---|---|
| A task that has no report yet counts against the budget | An update waits for each predecessor's first report, and for ever behind a task that cannot start, unless a timeout ends that |
| The leader admits fewer changes while gateways' reports are late | It removes the cause, and protects the leases too. It needs a signal from the gateways that one slow server cannot abuse |
| More loops for workers on 8 vCPUs | Those machines were only 10 to 21% idle |

## Fix (N1421 and B5)

B5, found by a model that read the code, is the same fault in a drain, a rebalance and a move for constraints. `LateReportTest` reproduced it.

A task without any report now stays until its first one (`SlotClassifier.mustAwaitReport`). Its slot counts as unavailable meanwhile, so the budget stops no other task for it.
The report then shows the task as healthy, which puts it under the budget, or as unhealthy or preparing, which replaces it at once. A drain's deadline still stops it.
Jobs without a budget do not wait: gangs, batch jobs, and updates with neither `max_parallel` nor `max_surge`.

| Option | Result |
|---|---|
| The agent also reports each task that still waits at a grant, and a capability tells old agents apart | Not built. The agent's waits without a report are for a lease, inputs, a launch and a volume check, which end in a start or an error. Such a report would make the task replaceable while its start is reported late, which is this bug again, and it adds messages when the servers are slow |
| Also wait for a task behind a predecessor | Not built. That may take the whole `stop_timeout`, after which a version would start that has been withdrawn |
| A timeout | It brings the bug back at the delay that it names |

**Cost.** An update that follows a start within one report's delay waits for that report, and then replaces the tasks by `max_parallel` instead of all at once. It was not measured at full size.
A start that hangs held the update without a bound, which was [N2060](bug-N2060-hanging-start-blocks-update.md).

**Tests.** Five cases of `LateReportTest` failed before. `AvailabilityChecker` now reports such a stop in every seed. `StoredRolloutTest.emptySlotsStartWhicheverVersionGetsAWorkerFirst` relied on the stop of an unreported task, and now reports the tasks first.
The run with 20,000 workers was not repeated.

**Still open (N1980).** If the first report says "unhealthy" or "preparing", or the task has a predecessor on record, and the later reports are late, the task is still replaced outside the budget.
Only a stop that the worker makes conditional on the task's health would close that. `LateReportTest` has an expected failure for it.

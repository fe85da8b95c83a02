# L27: checkers accept more than the promises allow

**Found by.** A review of the project's documented limits (by a model).

**Symptom and cause.** After failing runs, several checkers were changed to accept more, so they might hide a broken promise. Also, no test had a
log listener that throws in apply, and CI skipped seven worker tests.

The rows that say "Open" are continued in [a later entry](bug-U99-relaxed-checkers.md).

**Status at the time: partly open.** A model compared the checkers' source with the documented promises. The rows that say "Closed" had their exemption removed afterwards; 15,000 simulator seeds then showed no violation of the stricter rules. "Open" below means that the checker could miss a violation, not that one was seen.

## The simulator's checkers

| Checker | It accepts | Promise | Result |
|---|---|---|---|
| `ProgressChecker` | A quarantined job without progress | It stays so until it is submitted again | Consistent |
| | Its tasks on a worker past the drain deadline | A drain stops every task at its deadline; a quarantined job's tasks keep running | **Open:** the promises conflict, and the checker follows the second |
| | Outdated tasks of a failed or unpromoted rollout, and a system job's empty slot that only the held version could fill | Such a rollout updates no more slots | Consistent |
| | Outdated tasks while empty slots exhaust `max_parallel`, or an extra slot fits nowhere; an extra task that the count needs | The availability budget, `max_surge` | Consistent. `ProgressCheckerTest` shows a report if the extra slot fits |
| | An empty slot of a held rollout if only one of the two versions fits | Slots other than canaries start the stable version | Closed: each slot must start if the one version that it is to run fits. `FallbackModel` derives the fallback version from the log, and checks each of its starts |
| | A running system rollout whose workers all take no task | It waits without a deadline, unless other workers keep old tasks | Closed: the job must have no task, and no worker for its stable version |
| | Up to 120 s more for a job whose limited attempts run in turn; 120 s for each child of a schedule | No time is promised without capacity | Consistent. `ProgressCheckerTest` shows that attempts extend no other deadline |
| `FairnessChecker` | No placement during a recovery's hold, before dependencies, or on a draining, exiting, faulty or reserved worker | Placement on ready workers, reservations | Consistent, but it trusts the product's records of faults and reservations |
| | A delay of 3 entries, and more behind a large job that advances within 8 | Freed capacity is assigned at once; claims of large jobs | Consistent; the numbers are the checker's own |
| | Any order for a job with a failed slot, a held rollout or no slot without a record; on a worker that joined or changed since the job was blocked; for a job blocked before a leader change | Freed capacity goes to the first blocked job that fits | Closed for a failed slot and for such a worker. **Open** for the rest: `ProgressChecker` requires the placement, but not its order |
| | Any delay of a job that a hold has blocked | Afterwards the jobs are placed one at a time | Closed: each job's turn has 8 entries, a number that is the checker's own. With the usual 3 for all turns together, 14 of 500 seeds failed |
| `LogChecker` | Any update of a system task on a draining worker | Such a task is updated once the version is healthy elsewhere, until the deadline | Closed: it checks both conditions |
| | A second launch of a time after a change of its template | Each scheduled time launches once | Closed. With these three rules, 1,200 seeds showed no violation |
| `JobModel` | Any result for a job with injected damage, until its next submission | Damage is repaired or quarantined | Consistent; an internal error is still a violation |
| | Any of several counts after an automatic revert | It keeps every scaling | **Open:** it allows for gaps in the history, and so also accepts the failed version's count where there is no gap |
| | The collection of a finished job at any age | 24 hours, or beyond 30,000 jobs | Closed |
| | `NOT_FOUND` or `UNCHANGED` for any revert of an existing job; `INVALID` for any spec with dependencies or any change of a system job | Recent versions can be restored; only cycles and excessive dependencies are refused | Closed: the model knows the last six versions, compares the specs, and searches for the cycle |

## The benchmark's checkers

They see only requests, faults, starts and stops, and infer when the cluster decided.

| Checker | It accepts | Promise | Result |
|---|---|---|---|
| `WorkerCheck` | Any number of stops of lower priority on one worker, for each waiting task that fitted nowhere | Preemption stops the fewest and lowest-priority tasks | Closed for their number: a victim is a violation if the worker's other victims made room for all waiting tasks at once. **Open** for their priority among the lower ones, and for the choice of the worker |
| `FreeCapacity` | Capacity as used for 250 ms around a task, at its peak in the interval | Freed capacity is assigned at once | A tolerance for delivery; a shorter error escapes |
| | No free capacity on a worker during and shortly after a fault | A task that fits on a `disconnected` worker preempts nothing | **Open:** such a preemption passes |
| `ExtraSlotCheck` | Extra tasks that stop soon or that a scale-up adopted; one that starts 3 s before `surge_after` | At most `max_surge` extra slots, and one for each silent slot | Consistent within those tolerances: the silence begins with the last renewal |
| `WorkerCheck` | Any stop of an extra task, except by an expired lease | An extra slot lasts until its worker returns or the replacement is healthy | **Open** in this checker; `BudgetCheck` was not reviewed |

## A listener that throws in apply

Closed by `c85fe65a`: `ServerLifecycleTest.exceptionInTheLogsListenerEndsTheServerAndItsEntryAppliesAfterARestart` throws from `onCommitted`. It asserts
that the server ends, and that it has its job and skips no entry after a restart. It has one server, and the exception does not recur.

## Skipped worker tests

Many worker tests run twice, as root and as an ordinary user. The reports of one run as root on a development machine have 19 skips in 439 cases.
CI's own list of seven was not examined.

| Cases | Reason | Does the other user's case run? |
|---|---|---|
| 6 | The test is written for only one of the two users | Yes |
| 5 | The ordinary user has no delegated cgroup | Yes |
| 2 | The ordinary user cannot use `pasta`: `/dev/net/tun` has mode 0600 | Yes |
| 6 | The expected failures of K34, K36 and L19, which JUnit reports as skipped | Both run |

**Open:** limits and port mapping of a worker without root are untested on such a machine. So are the limits of cgroup version 2, because that
machine's controllers are mounted as version 1.

The open rows are gaps in coverage, not observed failures.

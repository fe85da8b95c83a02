# U99, U100, U106, U108, U113, L27: checkers that had been relaxed

**Found by** a model that compared each change of a checker with the promises. After failing runs, these had come to accept what no promise allows.

| Id | It accepted | Now | Test that it reports a violation |
|---|---|---|---|
| U99 | Any number of outdated tasks after a successful rollout, if a download failed | `RolloutChecker` judges the write of each success. A service may leave only silent tasks. A system job may leave those on workers that are away or have disk pressure, and failed downloads on a tenth of its workers, or one | `RolloutCheckerTest` |
| U100 | An empty slot of a failed rollout without a reason | Every slot that stays empty because no earlier version may start needs a blocked reason. **The product had none**, and now gives one | `ProgressCheckerTest` |
| U106 | A stop beyond the budget, if no assignment had listed the task as healthy | The exemption and its recording are gone | `AvailabilityRulesTest` |
| U108 | An early stop on a cut-off worker, if its renewals had been late before | The exemption is gone | `HistoryCheckerTest` |
| U113 | A later fault in `SilentWorkerTest` | The former timing was back, but only in an expected failure, which hides violations too. A passing test now has it, with the promised 30 s | `SilentWorkerTest` |
| L27 | A quarantined job's tasks past a drain's deadline | They must stop | `ProgressCheckerTest` |
| | Any order beside an unpromoted or failed rollout | Its empty slots keep their rank, with the version that they start | `FairnessCheckerTest` |
| | Any order after a change of leader | See [N1982](bug-N1982-new-leader-overtakes-blocked-jobs.md) | `FairnessCheckerTest` |
| | The failed version's count after an automatic revert | Only after a gap in the stored history | `JobModelTest` |
| | Victims that are not the lowest | None beside a task of lower priority on that worker that holds as much | `HistoryCheckerTest` |
| | A preemption by a task that fits on a disconnected worker | A violation in the first 14 s of an isolation or a pause | `HistoryCheckerTest` |
| | Any stop of an extra task | A violation while the job has fewer than `count` other available tasks, unless it has changed or a task has failed | `AvailabilityRulesTest` |

**Remaining gaps.** The benchmark does not check the choice among workers for a preemption, or sets of smaller victims. It ignores the workers of a fault during which a task was assigned to one of them, since it has no record of that task.
Its stricter checks have not been run at full size, where they may report N1980, or leases that late renewals have used up.

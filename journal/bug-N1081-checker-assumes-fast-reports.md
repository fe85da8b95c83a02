# N1081, N1522: the benchmark's checks assumed that the servers answer quickly

The changes of `BudgetCheck` and `StopCauses` were [undone](bug-U99-relaxed-checkers.md): they hid real violations.

**Symptom.** Overloaded runs reported `budget_exceeded`, `needless_extra_slot` and `healthy_task_stopped`, for which the cluster was probably not to blame. [The first cases](parallel-rounds-under-faults.md) kept no records.

**Cause.** The checks saw only starts and stops, and took from constants what the servers knew. In one run of `wave --with all` on a busy machine, the confirmation of a stop often took 2 to 3 s.

**Fix.** `ProtocolRecorder` reads three facts from each simulated worker's messages. Each relaxes a check only where it contradicts the constant.

| Check | Assumed | Now also needs or accepts |
|---|---|---|
| `BudgetCheck` | A task that ran for 5 s was healthy | An assignment must have listed it as healthy |
| `ExtraSlotCheck` | The servers knew of a stop after 5 s | Or 5 s after they confirmed it |
| `StopCauses` (N1522) | A lease was at most 2 s old when its worker was cut off | Its real age, if the fault outlasts a whole lease and so ends the task anyway |

**N1522** was seen with records. In that run 705 tasks of isolated workers ended less than 14 s into an isolation of 40 s, the first after 12.4 s, while the leader took seconds to answer. The run did not record the renewals.

**Is it as strict?** The same run logged the leader's view at each stop. All 9,134 tasks that were ordered to stop after running for 5 s had been listed as healthy, so the new condition exempted none of them.
The listing alone, without the 5 s, would check more stops, but missed 759 of 2,948 healthy tasks that ran for less.

**Not proven.** `budget_exceeded` did not recur in these runs, so the four of one `target-wave` run stay unexplained. A new one would now be a task that the servers had as healthy.

**Still assumed.** An order arrives within 5 s, or 1 s for a preemption. Capacity is free 250 ms after a stop.

**Tests.** `ProtocolRecorderTest`, and a case with both outcomes for each row in `AvailabilityRulesTest` and `HistoryCheckerTest`.

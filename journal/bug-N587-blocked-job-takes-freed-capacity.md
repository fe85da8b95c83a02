# N587: a blocked job takes the capacity that was freed for a system version

**Closed in 0.4.0** by [explicit rollouts](explicit-rollouts.md): a live job's type cannot change. The text below describes 0.3.0.

**Found by** an independent tester of the fixes (a model), on real processes. The fix of N560 had made it worse.

**Symptom.** A service of 8 tasks on two full workers became a system job beside a blocked batch job. 6 or 8 tasks stopped, no new task started, and the version was reverted. Before the fix of N560, 3 stopped.

**Cause** (by reading). Nothing holds a worker while the blocking tasks exit, so the blocked job gets the capacity of each. The next worker was then emptied too.

**Fix.** With the fix of [N586](bug-N586-system-version-never-preempts.md), the system version preempts a job of lower priority that took the capacity.
No blocking task stops on a worker if a blocked job of at least the same priority matches it, and fits before the last of those tasks has ended.

**Open.** Beside such a job the rollout still fails at `progress_deadline`, and that job keeps the capacity of the slots that stopped within `max_parallel`.
A job that becomes blocked while the tasks exit can still take their capacity. A full fix needs a hold on the worker, as for a preemption; it was not tried, for lack of time.

**Tests.** In `BlockingTasksTest`, `blockedJobOfEqualPriorityCausesNoStopsBeyondTheBudget` and the preemptible case of `systemVersionStartsBesideABlockedJobThatIsPreemptibleOrOversized` failed without the fix.
`systemVersionStartsBesideABlockedJobOfEqualPriority` is expected to fail.

**Cost.** A rollout beside such a blocked job waits even if all the blocking tasks would have exited together. The check reads every blocked job for each candidate worker; its time was not measured.

**On real processes** the tester's case with a lower priority succeeds. With an equal priority, 2 tasks stop and the version is reverted.

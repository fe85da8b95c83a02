# N76: One preempted system task reverted a healthy rollout

**Found.** By an independent tester of the scheduler's fixes (a model). The rollout stalled until its
`progress_deadline`.

**Cause.** Since the fix of S32 a system task can be preempted. Its slot cannot move, and counted as made unavailable by
the rollout.

**Fix.** The slot of a healthy task that is preempted is exempt, like one that was unavailable before the rollout.

**Tests.** `PreemptionRulesTest.preemptedSystemTaskDoesNotHoldItsJobsRollout`.
The tester's reproduction on real processes passes now.

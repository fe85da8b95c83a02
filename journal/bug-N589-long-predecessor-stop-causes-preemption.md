# N589: a task was preempted although a predecessor's stop could be expedited

**Found by** an independent tester of the recent fixes (a model), as a gap in the fix of N530. The shrinking job had `stop_timeout: 60s` and a lower priority than the new job.

**Cause.** A predecessor with a long stop counted as permanent, whatever the priorities.

**Fix.** A job of higher priority waits for it, and expedites its stop, as for any other stopping task.

**Test.** `PreemptionRulesTest.longStopOfAPredecessorOfLowerPriorityIsExpedited` failed without the fix.

**Cost.** That predecessor gets at most 10 s of its `shutdown_delay` and 30 s of its `stop_timeout`. Not measured.

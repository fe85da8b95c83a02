# S31: New runs ignored `max_priority` (also D21)

**Found.** By independent testers of the scheduler and of data (models). After the limit was lowered to 60, a dispatch
created a job of priority 1000, which preempted another namespace.

**Cause.** Only submissions and reverts were checked.

**Fix.** A dispatch, and a restart or scaling of a finished job, get 403. A scheduled launch has no caller to refuse,
and skipping it would lose a run, so its child gets the highest permitted priority.

**Tests.** `ScheduleTest.noNewRunExceedsALoweredMaxPriority`. The tester's reproduction on real processes passes now.

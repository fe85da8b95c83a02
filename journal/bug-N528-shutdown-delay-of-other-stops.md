# N528: the `shutdown_delay` of a drained or stopped task failed a healthy rollout

**Found by** an independent tester of the scheduler (a model), on real processes, as a gap in the fix of N211.

**Symptom.** A service had `shutdown_delay: 20s` and `progress_deadline: 10s`. After a drain or `task stop`, a healthy version was reverted before any of its tasks had started.

**Cause.** The stopping task used up `max_parallel`, but only the delay of a task that the rollout had stopped suspended the deadline.

**Fix.** The deadline is also suspended while every unavailable slot is in a `shutdown_delay`. So stops in other slots do not prolong the rollout of a version whose task stays unhealthy.

**Test.** `ExtendedDeadlineTest.rolloutWaitsForTheShutdownDelayOfATaskThatItDidNotStop` failed without the fix.

**Cost.** None measured. The delay still counts if another slot is unavailable for another cause.

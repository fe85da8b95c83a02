# N535: one failed health check took a task out of service for a whole `min_healthy`

**Found by** an independent tester of the scheduler (a model).

**Symptom.** Each of three tasks with `min_healthy: 30s` failed one check. After 19 s of passing checks, discovery listed none, and a drain stopped all three at once.

**Cause.** `HealthMonitor` started the whole `min_healthy` again after every failure. The manual defines it for a new task.

**Fix.** A task that has been healthy is healthy again with its next passing check. A failure before that still restarts the time.

**Test.** `HealthMonitorTest.taskThatHasBeenHealthyReturnsWithItsNextPass` failed without the fix. On real processes, the tester's script now lists three tasks, and its drain stops one.

**Cost.** A task whose checks alternate enters and leaves discovery with each. A supervisor of 0.2.0 keeps the old rule.

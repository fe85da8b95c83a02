# N456: a quarantined job's tasks were stopped without their `shutdown_delay`

**Found by** an independent tester of the fixes (a model), in the fix of [N306](bug-N306-drain-of-quarantined-job.md).

**Symptom.** With a delay of 20 s, a task had exited 4 s after its drain's deadline.

**Cause.** The drain's stop set no delay. Neither did `task stop`, on the outdated ground that nothing would end the delay of a quarantined job.

**Fix.** Both order the stop as for any other job.

**Test.** `CostlyInputTest.drainOfAQuarantinedJobKeepsItsShutdownDelay` failed without the fix. The tester's script passes on real processes.

**Cost.** Such a stop takes its delay.

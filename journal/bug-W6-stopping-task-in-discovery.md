# W6: a task that had got its stop signal stayed in discovery

**Found by** an independent tester of the workers (a model). A lease was renewed between the stop signal and SIGKILL, and discovery listed
the closed port for the whole `stop_timeout`.

**Cause.** A stop that the worker began itself ended the health checks, and reported nothing.

**Fix.** A healthy task is reported as unhealthy if it has not ended 200 ms after such a stop, or after its result.

**Test.** `TaskSupervisorTest.taskThatGotTheStopSignalForItsLeaseIsUnhealthy` failed without the fix. The tester's reproduction on real
processes passes.

**Cost.** One more report for a task that ends slowly.

# A service task that exited with 0 during its stop used an attempt

**Found by** an independent tester of the scheduler (a model). It was read in the code, and then shown by the test below.

**Cause.** `TaskReports` let a completion replace the reason of any stop. That is meant for batch tasks; for a service a
completion is a failure.

**Fix.** Only a batch task keeps its completion.

**Test.** `RolloutProgressTest.serviceTaskThatExitsDuringItsShutdownDelayUsesNoAttempt` failed without the fix. It was not run on
real processes.

# N453: a healthy system canary no longer counted after its worker's shutdown

**Found by** an independent tester of the fixes (a model), on real processes. A worker with `--stop-tasks-on-exit` got SIGTERM, and a
second worker then got the unpromoted version.

**Cause.** An exiting worker reports each task that it stops as not healthy. The fix of N286 recorded the task's health at its end,
which was too late.

**Fix.** A report from an exiting worker records the health before it, and the end that follows keeps that record. A canary that was
not healthy before the shutdown still does not count.

**Test.** `CanaryTest.systemCanaryCountsAfterItsWorkersShutdownOnlyIfItWasHealthyBefore` failed without the fix.

**Cost.** None measured: it is one lookup of the worker for each report of a task that is not healthy.

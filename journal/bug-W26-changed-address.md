# W26: discovery and checks used different addresses of a worker

**Found by** an independent tester of the workers (a model). After a restart with another `--address`, a healthy task's listed address
refused connections.

**Cause.** Checks used the address of the task's start.

**Fix.** They use the current one. The supervisor also stops each task with a port that is bound to the former address only, so a task
without a check is replaced too.

**Test.** `SupervisorReplacementTest.tasksThatListenOnAFormerAddressAreReplaced` failed without the fix. The tester's reproduction on real
processes passes.

**Cost.** None.

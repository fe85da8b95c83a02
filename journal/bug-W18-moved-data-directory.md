# W18: after its data directory was renamed, a worker failed every start

**Found by** an independent tester of the workers (a model). Starts failed with NoSuchFileException on the old path, however often the agent
restarted.

**Cause.** The socket moved with the directory, so the agent attached to a supervisor that kept the old path.

**Fix.** The agent replaces such a supervisor if it is idle, and otherwise exits with the reason.

**Test.** `SupervisorReplacementTest.tasksStartAfterTheDataDirectoryIsRenamed` and
`agentRefusesADataDirectoryThatWasRenamedUnderRunningTasks` failed without the fix. The tester's reproduction on real processes passes.

**Cost.** None.

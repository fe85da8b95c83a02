# O17: a restart right after a drain kept the old supervisor

**Found by** an independent tester of the operator's tools (a model). The worker had the new version, but no capability.

**Cause.** Ended tasks that were not yet released counted as tasks of the supervisor.

**Fix.** Only running tasks count. The agent [stores](bug-L16-stored-results.md) the results of the others before it replaces the
supervisor.

**Test.** The last step of `SupervisorReplacementTest.supervisorWorksWithoutItsJavaDirectoryAndIsReplacedOnceIdle`. The tester's
reproduction on real processes, with a supervisor of 0.1.0, failed without the fix and passes with it.

**Cost.** None.

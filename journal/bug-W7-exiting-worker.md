# W7: an exiting worker took tasks and reported nothing

**Found by** an independent tester of the workers (a model). With `--stop-tasks-on-exit` and one slow task, exited tasks stayed in
discovery, and new ones waited there as `starting`.

**Cause.** The agent held all reports until its last task had ended, because the servers would have placed the replacements on it.

**Fix.** After 1 s, the agent registers again with the attribute `exiting`, which placement respects, and then sends its reports with each
grant. A quicker shutdown is unchanged.

**Test.** `AgentTest.slowShutdownRegistersAsExitingAndReportsTheTasksThatHaveEnded` and
`WorkerExitTest.exitingWorkerGetsNoTaskAndKeepsItsOwn` failed without the fix. The tester's reproduction on real processes passes.

**Cost.** New connections for a slow shutdown. A leader of 0.2.0 ignores the attribute; a task that it places there is then replaced after
the next grant.

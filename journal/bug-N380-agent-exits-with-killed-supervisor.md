# N380: an agent exited if its supervisor was killed during its start

**Found by** an independent tester of the workers (a model), once: a worker stayed unusable after its supervisor was killed 3 s after the agent's restart.

**How it showed.** In a loop of 112 kills of supervisors under load, up to three in a row, the starting agent exited 8 times. No worker hung. The tester kept no log, so
that this was the same failure is an inference.

**Cause.** The first attachment was repeated once, without a delay. A killed supervisor keeps its socket and its lock while it exits, so both attempts could fail.
By reading, the empty command line of an exiting supervisor also caused an unchecked exception, which no attachment repeats after.

**Fix.** Five attempts over 6 s. An empty command line is an `IOException`. The same loop then made 97 kills without an exit.

**Test.** `SupervisorReplacementTest.startingAgentOutlastsASupervisorThatIsStillExiting` failed without the fix. So did `SupervisorLauncherTest`, for the command line.

**Cost.** An agent on a machine that can start no supervisor reports that at least 6 s later.

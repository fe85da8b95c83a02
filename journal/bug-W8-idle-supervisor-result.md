# W8: a service's exit was lost while the agent was absent

**Found by** an independent tester of the workers (a model). After 35 s without an agent, a task that had exited with 7 was shown as healthy
until its lease ended.

**Cause.** The idle supervisor exited, and with it went the result.

**Fix.** Results are [stored](bug-L16-stored-results.md), for every type of job.

**Test.** `SupervisorReplacementTest.unreportedResultsOutliveTheSupervisor` failed without the fix. The tester's reproduction on real
processes passes.

**Cost.** As for L16.

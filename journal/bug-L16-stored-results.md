# L16: a completed batch task ran again if its supervisor died

**Found by** a model that read the documented limits. On real processes, a task that completed while its agent was absent ran a second time
after the supervisor was killed.

**Cause.** Results existed only in the supervisor's memory, and the servers accepted a report only from the task's own incarnation.

**Fix.** The supervisor writes each result to `run/results`, a completed batch task's already while its sidecars stop, and deletes it once
it is recorded. The next agent sends those of earlier supervisors with `TaskReport.incarnation`, until a gateway confirms them. It sends
none to a gateway of 0.2.0.

**No fix is possible for the rest.** A task's exit and the record of it cannot be atomic, so a supervisor can die between them. And the
servers cannot tell a silent worker whose task has completed from one that died just before, whose task must run again.

**Test.** `SupervisorReplacementTest.unreportedResultsOutliveTheSupervisor` and `WorkerExitTest.nextIncarnationReportsAStoredResult` failed
without the fix. On real processes the task now runs once.

**Cost.** One small file for each ended task. It is synced only if it still exists after 5 s.

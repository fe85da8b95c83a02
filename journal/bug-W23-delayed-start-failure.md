# W23: a delayed `start_failed` report freed the slot of a running task

**Found by** an independent tester of the workers (a model). The report of a missing secret was delayed; the next agent started the task,
and its replacement ran beside it.

**Cause.** Only the agent's memory knew that the task had ended, although the report spoke for the supervisor's incarnation.

**Fix.** The agent passes such an end to the supervisor, which retains it, and reports it only when it comes back. That covers missing
inputs, exceeded budgets, missing volumes and a shutdown. By its code, an older supervisor takes the request for a task without a lease, and
so retains it as ended too.

**Test.** `AgentTest.nextAgentDoesNotStartATaskThatWasReportedAsEnded` failed without the fix. The tester's reproduction on real processes
passes.

**Cost.** One local round trip for a task that never starts.

# D19: after a failover, a template kept a replaced secret

**Found by** an independent tester of volumes and secrets (a model). The value went from A to B and back to A, and the task kept B.

**Cause.** The agent dropped a lagging server's answer, A, as older than its own B. That server then caught up from A to A, and saw nothing to send.

**Fix.** `InputTable` remembers the tasks whose files are newer than those that the primary has sent, and requests them again after the next grant. A request also waits
until the server's state contains the worker's position. [Rendered inputs](rendered-inputs.md) has the design.

**Test.** `AgentRestartTest.agentRequestsInputsAgainAfterAnOlderAnswerOfItsPrimary`, which fails without that request. The tester's reproduction on real processes passes.

**Cost.** One more request after such a failover.

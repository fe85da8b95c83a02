# O10: after a forced recovery, a template kept the content of the lost history

**Found by** an independent tester of the operator's tools (a model). A proxy's file listed three tasks, of which one existed.

**Cause.** The agent had requested its inputs at a position of the lost history. No server contains that position, and the agent did not ask again when it moved to the new history.

**Fix.** The move requests all inputs again. As after [a restart](bug-D3-stale-secret-after-restart.md), the request waits for the first grant.

**Test.** `AgentRestartTest.agentRequestsAllInputsInANewHistory`, which failed without the fix.

**Cost.** None.

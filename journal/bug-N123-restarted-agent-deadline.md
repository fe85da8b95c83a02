# N123: beside silent servers, an agent that restarted within the lease lost its tasks

**Found by** an independent tester of the workers (a model). Two of five servers were paused, and the agent was down for 7 s of a lease of 20 s.

**Cause.** An agent shortens its connection attempts as a lease nears its end. A new agent counted the lease from its own start, and so spent
4 s and a backoff on each silent server.

**Fix.** The supervisor tells a new agent when the lease began, and the attempts are limited by that until the first grant.

**Test.** `AgentRestartTest.restartedAgentSavesItsTaskBesideTwoSilentServers` failed without the fix, for the two servers that the agent tries
first. The tester's reproduction on real processes passes.

**Cost.** None. An attempt still gets 2 s, so each silent server takes that much of the lease. A supervisor of 0.2.0 reports no time.

The reproduction failed once on an overloaded machine. By its log, the agent's JVM took about 7 s to start, so less than 3 s remained before the stop signal.
A downtime of 13 s repeats that on purpose: the task is lost if the agent tries both silent servers first, and survives if it does not.

**Open.** `AgentRestartTest.agentThatRestartsLateInTheLeaseSavesItsTaskBesideTwoSilentServers` shows that case in virtual time, and is expected to fail: after a downtime
of 15 s, the task stops with `LEASE_EXPIRED`. `agentThatRestartsLateInTheLeaseSavesItsTask` passes with the same downtime and no silent server.

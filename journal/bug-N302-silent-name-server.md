# N302: with a silent name server, a restarted agent lost its tasks

**Found by** an independent tester of the core (a model).

**Symptom.** The first of two name servers dropped queries, so each lookup took 5 s. Agents that were down for 3 s needed up to 24 s to reconnect, and in three of five rounds one lost its task.

**Cause.** A lookup counted against the timeout of its connection attempt, at most 4 s. Each attempt was abandoned before its lookup ended, and the next one looked up another server.

**Fix.** An agent looks up all its servers at once when it starts. Workers and servers also keep each host's last address, and use it if a lookup fails or takes over 250 ms.
So a running process that has resolved its peers also reconnects while no name server answers.

**Test.** `HostResolversTest.knownAddressServesWhileALookupHangsOrFailsAndIsThenReplaced` failed without the fix. Only the tester's script covers the lookups at the start; it now passes on real processes.

**Cost.** If a server's address changes while lookups are slow, attempts go to the old address until a lookup has ended. The addresses are not stored, so an agent that starts still waits for one lookup.

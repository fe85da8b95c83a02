# C20: `cluster status` reported no quorum while a majority served

**Found by** an independent tester of the clients (a model).

**Cause.** The client took the first answer, which could be a cut-off server's.

**Fix.** It asks the other servers before it returns a status that is not linearizable.

**Test.** `DispatcherTest.clusterStatusLacksAQuorumOnlyIfNoServerHasOne`. The tester's reproduction on real processes passes.

**Cost.** Without a quorum, the command asks every server.

# O16: `add-server --non-voter` accepted any address

**Found by.** An independent tester of the operator's tools (a model), on version 0.2.0.

**How it showed.** With the address of an existing member, the command succeeded, and `init-server` then failed for every other
server.

**Cause.** The leader contacts only a new voter before it adds it, and nothing compared the address with those of the members.

**Fix.** The leader refuses a server that shares a host and port with a member. The command also waits 10 s for a new non-voter to
be reachable, and otherwise removes it and fails. `POST /v1/cluster/servers` still accepts a non-voter that has not started, which
the fault tests of membership changes rely on.

**Test.** `DuplicateAddressTest` and `ClusterLifecycleTest.nonVoterIsAddedOnlyIfItRuns`.

# O4: after the servers had moved, a restarted agent lost its tasks

**Found by** an independent tester of the operator's tools (a model). The agent dialled only the removed servers of its `--servers`.

**Cause.** The members that an agent had learned were only in its memory. Certificate renewal used only `--servers` even without a restart.

**Fix.** The file `history` also holds the members that a serving server has named last. A new agent, and each request for a certificate, uses them
beside `--servers`. The file names the cluster's CA, so a worker that joins another cluster ignores them.

The first version missed [N31](bug-N31-renewal-after-move.md) and [N32](bug-N32-address-after-move.md).

**Test.** `AgentRestartTest.restartedAgentReachesTheServersThatReplacedItsSeeds`, which failed without the fix, and `HistoryFileTest`.

**Cost.** One write of that file for each change of the members.

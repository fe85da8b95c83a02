# D3: a restarted agent could put a replaced secret back into a file

**Found by** an independent tester of volumes and secrets (a model). The file went from the old value to the new, to the old, and to the new, while one server was cut off.

**Cause.** A restarted agent requested its tasks' inputs from the first server that it reached, which answered from its local state.

**A fix that was not enough.** Requests carry the position that the worker has stored, and a server waits until its state contains it. The tester's
reproduction passed with that. But the position is stored only at an assignment or a new term, so it can precede a change of a secret.

**Fix.** An agent requests no inputs before its first grant. The grant's position follows the agent's start, and so every file that an earlier agent wrote.

**Test.** `AgentRestartTest.restartedAgentRequestsInputsOnlyAtThePositionOfAGrant`, which failed without the fix.

**Cost.** None for starts, which wait for that grant anyway.

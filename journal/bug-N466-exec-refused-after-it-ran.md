# N466: `task exec` reported a refusal after its command had run

**Found by.** An independent tester of the fixes (a model), before the release of 0.3.0.

**Symptom.** The response to the start was lost, and the agent then stayed away. The CLI exited with 1, and printed no key.

**Cause.** The wait that [N344](bug-N344-logs-and-exec-do-not-wait.md) added reported only its last failure.

**Fix.** It reports the first failure with an unknown outcome, if there was one.

**Test.** `ClosedConnectionTest.execWhoseFirstResponseIsLostStaysUnknownWhileItsWorkerIsAbsent`. The tester's reproduction passes.

**Cost.** None measured: it changes only which error is reported.

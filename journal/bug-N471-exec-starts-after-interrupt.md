# N471: `task exec` started its command after Ctrl-C

**Found by.** An independent tester of the fixes (a model), before the release of 0.3.0.

**Symptom.** The command was interrupted while it waited for an absent agent. The agent returned, and the command started 5 s after the signal.

**Cause.** The shutdown hook waits 10 s for a start in flight, in order to kill it. Meanwhile the wait that [N344](bug-N344-logs-and-exec-do-not-wait.md) added kept sending new starts.

**Fix.** A signal ends that wait, and the failed start ends the hook's.

**Test.** `MockApiTest.signalEndsTheWaitOfExecForItsWorker`. The tester's reproduction passes.

**Cost.** None measured: only an interrupted command behaves differently.

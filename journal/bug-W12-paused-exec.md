# W12: a paused exec command kept its task from ending

**Found by** an independent tester of the workers (a model). After SIGSTOP and SIGCONT, `task exec` never returned, and the task stayed
`stopping`.

**Cause.** `nsenter` stops itself when its child stops. It then never reaped the child, for which the end of the PID namespace waits.

**Fix.** `nsenter --no-fork` becomes a shell, which forks the command and ignores its pauses. Checks start the same way.

**Test.** `TaskEndTest.execCommandThatWasPausedEndsAndSoDoesItsTask` failed without the fix. The tester's reproduction on real processes
passes.

**Cost.** None.

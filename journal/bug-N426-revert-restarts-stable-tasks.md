# N426: the revert of a canary that added `stop_signal: SIGTERM` replaced every stable task

**Found by** an independent tester of the fixes to workers (a model). The first fix of N384 caused it.

**Cause.** That fix marked the version as a restart, and an automatic revert continues an unfinished restart.

**Fix.** The explicit signal is part of the revision, and no restart. The tester's reproduction passes.

**Test.** `RestartTest.explicitDefaultStopSignalIsNoRestart` failed without the fix.

**Cost.** As for N384.

# W15: a long exec lost its output and exit status

**Found by** two independent testers (models), also as C10. Later commands on the worker removed a session whose client was still reading.

**Cause.** Sessions were evicted in the order of their starts. The testers' reproductions had begun to pass only because the limit grew from
64 sessions to 80.

**Fix.** A session whose result has been sent, or whose client is gone, is evicted first, and among equals the least recently polled.

**Test.** `TaskFeaturesTest.unreadExecResultOutlastsLaterCommands` failed without the fix. The tester's reproduction on real processes
passes.

**Cost.** None.

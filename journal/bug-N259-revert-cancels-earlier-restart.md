# N259: a revert to a restart's version cancelled that restart

**Found by** an independent tester of the scheduler's fixes (a model). After two restarts, both unfinished, a revert to the first one's
version left most tasks unrestarted.

**Cause.** The fix of N128 took the stable version's `restart_id` whenever the restored one differed from the current one.

**Fix.** It does so only if the restored version's restart is not later than the stable version. Otherwise the current restart continues.

**Test.** `RerunTest.revertToAnUnfinishedRestartKeepsIt` failed without the fix.

**Cost.** None.

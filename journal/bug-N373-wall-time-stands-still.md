# N373: the cluster's time stood still while all clocks were behind the log and disagreed

**Found by.** An independent tester of the fixes (a model), as a lead from reading the code. A unit test confirmed it; it was not run on real processes.

**How it showed.** The servers had started with clocks that were over 10 s behind the log and apart from each other. The leader gave every entry the time of the previous one, so nothing that waits for a wall time could become due.

**Cause.** Without a plausible clock, the leader used the time of the last applied entry.

**Fix.** That time now advances with the monotonic clock, until a known clock is plausible again.

**Test.** `WallClockCorrectionTest.timeOfTheLogAdvancesWhileAllClocksAreBehindItAndDisagree`.

**Cost.** None measured: the rule applies only while no clock is plausible. The time then lags by the length of the outage.

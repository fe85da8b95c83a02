# N103: a leader trusted a wall clock that no majority had confirmed

**Found by** an independent tester of the consensus and storage (a model).

**How it showed.** One of three servers was down. Another restarted with its clock 100 days ahead, and led. It deleted 822 of 1,204 audit records of the last minute,
collected a job that had just finished, and launched a schedule 50 days early.

**Cause.** One peer is no majority for or against a clock. The leader then fell back on the last confirmed time, which it keeps only in memory, and without one on its own clock.

**Fix.** Without a confirmed time, a server uses the earliest of the known clocks that is not over 10 s behind the last applied entry. Taking the earliest alone would
follow a peer that is far behind, and date new records so early that they expire once the time is right again. Until a leader has heard a majority's clocks at all, it does not advance the log's time.

**Tests.** `LeaderChangeTest.serverThatRestartsWithAWrongWallClockLeadsByItsPeersTime` failed without the fix, in both directions. `WallClockCorrectionTest` has each rule.

**Cost.** After an outage of all servers, a peer's clock that is behind by less than that outage delays schedules by its error, until a majority agrees.
A snapshot holds no time, so a server that has applied no entry since its start takes the earliest clock, or its own if it hears none.

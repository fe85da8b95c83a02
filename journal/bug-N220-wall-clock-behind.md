# N220: a leader whose wall clock was behind dated its records in the past

**Found by** an independent tester of the recent fixes (a model).

**How it showed.** One of three servers was down, and the leader's clock stepped back by 100 days. It accepted an expired token. Once the clock was right again,
822 of 1,206 audit records of the last minute were deleted, and so was a job that had just finished.

**Cause.** Without a majority for or against it, only a clock that was *ahead* of the last confirmed time yielded to that time. One that was behind was thought harmless.

**Fix.** A clock yields in both directions. A server that has no confirmed time, and knows no clock that has reached the log's time, uses the log's.

**Tests.** `WallClockCorrectionTest.clockThatStepsBackIsIgnoredBesideOnePeer` and `unconfirmedClockDoesNotPrecedeTheLog` failed without the fix.

**Cost.** None was seen. The case of two unconfirmed clocks stays as [N103](bug-N103-unconfirmed-wall-clock.md) describes it.

# N308: non-voters' clocks could replace the voters' wall time

**Found by** a reading of the code by an independent tester of the core (a model).

**Symptom.** In a unit test, a leader and two non-voters were 70 s ahead. The two other voters contradicted the leader, but it kept the wrong time, by which schedules would launch early.

**Cause.** A majority of the voters decided whether to correct the clock, but the median was that of all peers.

**Fix.** The median is that of the voters.

**Test.** `WallClockCorrectionTest.nonVotersDoNotMoveTheMedian` failed without the fix. It was not run on real processes.

**Cost.** None; the median has fewer values.

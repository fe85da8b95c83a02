# S27: `overlap: wait` dropped scheduled times

**Found.** By an independent tester of the scheduler (a model). When a child ran across two scheduled times, only the
second launched. A change of `overlap` dropped a waiting launch.

**Cause.** Nothing recorded that a launch waited, so it looked like one that an outage had missed.

**Fix.** From feature level 3 the template lists its waiting times, and launches them in order. An outage still adds
only its latest time.

**Tests.** `ScheduleTest.waitingLaunchesRunInOrderAndAnOutageAddsOnlyItsLatest` and the three tests after it. The
tester's reproduction on real processes passes now.

**Cost.** A job that always outlasts its interval now builds a backlog. Beyond 1,000 waiting times, launches are skipped
with a reason.

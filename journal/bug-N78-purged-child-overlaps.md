# N78: A launch overlapped a purged child

**Found.** By an independent tester of the scheduler's fixes (a model). With `overlap: wait`, the next child started
while the purged one's task was still stopping.

**Cause.** A child stopped counting as unfinished at its purge.

**Fix.** It counts until its last task has exited.

**Tests.** `ScheduleTest.launchWaitsUntilTheTaskOfAPurgedChildHasExited`.
The tester's reproduction on real processes passes now.

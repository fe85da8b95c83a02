# S7: A launch with a count of 0 blocked its schedule (also I9)

**Found.** By independent testers of the scheduler and of inputs (models). A template was scaled to 0 across one
scheduled time, and never launched again.

**Cause.** The child had no slots and never ended, so `overlap: skip` skipped every later launch.

**Fix.** Such a launch is skipped with a reason. Any other child with a count of 0, whether stored, dispatched or
scaled, fails. Completing it instead would start its dependents without their input.

**Tests.** `ScheduleTest.launchWithCountZeroIsSkippedAndTheScheduleResumes` and
`childWithCountZeroEndsAndBlocksNoLaunch`. The tester's reproduction on real processes passes now.

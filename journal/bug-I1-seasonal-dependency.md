# I1: A dependency on a seasonal schedule stalled every leader

**Found.** By an independent tester of inputs (a model). A scheduled job depended on one with `* * * 2,3,4,5 *`, out of
season. One step took 15 to 22 s, each new leader repeated it, and leases ended.

**Cause.** The search for the latest scheduled time enumerated every launch of the last season, and parsed the
expression for each. Nothing ended a step that ran too long.

**Fix.** `CronSchedule.findLatestLaunchMillis` bisects the interval. As a last defence, cron searches and regexps charge
a `WorkLimit` before they run; a step that would spend 200 ms on them is rolled back, and its job is quarantined through
the log. That also ends a relative: a regexp of 500 instructions on a worker attribute of 30 kB. A placement that is
tested within another job's step gets a limit of its own, so that the wrong job is never quarantined.

**Tests.** `CostlyInputTest.dependencyOnAScheduleThatIsOutOfSeasonEnumeratesNoLaunches` (17.9 GB allocated before, under
10 MB after) and `jobWhoseStepExceedsTheWorkLimitIsQuarantinedForEveryLeader`. The tester's reproduction on real
processes passes now.

**Cost.** The limit counts estimates, not time, so that a paused process quarantines nothing. A slow computation that
charges nothing is still not ended. A regexp is charged for its worst case, so a job can be quarantined whose match
would have been quick.

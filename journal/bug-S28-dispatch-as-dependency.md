# S28: A dispatch stood in for a scheduled child that still ran

**Found.** By an independent tester of the scheduler (a model). A dry run of `import` completed while its scheduled run
was in progress, and `plan`, due a minute later, started.

**Cause.** The scheduled child was chosen only if both jobs had the same time.

**Fix.** It is chosen whenever it exists.

**Tests.** `ScheduleTest.dispatchDoesNotReplaceTheChildOfAnEarlierScheduledTime`. The tester's reproduction on real
processes passes now.

**Cost.** A dispatch no longer replaces a failed scheduled child; `job restart` of that child does.

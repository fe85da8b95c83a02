# S19: A job whose `depends_on` changed completed without running

**Found.** By an independent tester of the scheduler (a model). The new version waited for its new dependency, and was
then `completed` with no task.

**Cause.** The revision omitted `depends_on`, so the old completions still counted.

**Fix.** From feature level 3, `depends_on` is part of the revision. A stored job keeps its revision until that list
changes, so a scaling after the upgrade repeats no slot.

**Failed attempts.** At first, removing all dependencies of a stored job gave its old revision again. Such a collision
now gets a new one.

**Tests.** `ScheduleTest.changedDependencyRunsACompletedJobAgainAndAScalingDoesNot` and
`completionFromFeatureLevel2SurvivesAScalingButNotTheRemovalOfADependency`. The tester's reproduction on real processes
passes now.

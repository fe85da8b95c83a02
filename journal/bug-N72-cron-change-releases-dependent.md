# N72: A change of a dependency's cron released its dependent early

**Found.** By an independent tester of the scheduler's fixes (a model). A dependent waited for a launch that `overlap:
wait` had delayed. After the cron changed, it ran beside that launch.

**Cause.** The scheduled time was computed from the new cron alone. The fix of S27 introduced this case.

**Fix.** Waiting launches and an existing child of the same time count too. Two related leads are fixed as well: a job
that became a template kept its reason, which failed dependents, and a stopped template without its last child kept a
dependent waiting.

**Tests.** `ScheduleTest.dependentKeepsWaitingForItsLaunchWhenTheCronChanges`,
`reasonOfABlockedJobThatBecomesATemplateFailsNoDependent` and `stoppedTemplateWithoutItsLastChildFailsADependent`.
The tester's reproduction on real processes passes now.

# L14: Schedules stopped silently after the clocks had run ahead

**Found.** By a model that read the project's documents for admitted limits. A test reproduced it: after a step of one
year forwards and back, nothing launched.

**Cause.** A schedule launches only after its last launch time, which was in the future.

**Fix.** From feature level 3 a template records an interval of times that it has missed. If the clock returns into that
interval, the schedule resumes there, and later skips the times that had passed early. After any other step back, including one after a submission under the wrong clock,
the template says until when it launches nothing.

**Failed attempts.** Resuming after every large step back relied on a time's child to prevent a second launch. A clock
that is behind would then repeat the times whose children were deleted.

**Tests.** `ScheduleTest.scheduleAndItsDependentResumeAfterTheClockIsCorrected` and
`stepBackOfTheClockLaunchesNoTimeTwice`. It was not run on real processes.

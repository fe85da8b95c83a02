# S29: A resumed template forgot its latest child

**Found.** By an independent tester of the scheduler (a model). After `job stop` and `job run`, a dependent waited for a
launch although a child had completed.

**Cause.** A new run started from an empty record.

**Fix.** It keeps `last_child`, unless the job was purged.

**Tests.** `ScheduleTest.resumedTemplateKeepsItsLatestChild`. The tester's reproduction on real processes passes now.

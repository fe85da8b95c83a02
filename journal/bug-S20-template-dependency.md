# S20: A job that a template depends on was deleted

**Found.** By an independent tester of the scheduler (a model). A job ran once and then got a schedule. Its dependency
was collected, and its children waited for ever.

**Cause.** The record kept `dependencies_met`, so `JobLinks` did not list the template as a waiter. A stopped template
was not listed either.

**Fix.** A template is a waiter for as long as it exists. The index is derived, so stored templates are covered too.

**Tests.** `ScheduleTest.dependencyIsKeptForAJobThatBecameATemplate` and `dependencyIsKeptWhileItsTemplateIsStopped`.
The tester's reproduction on real processes passes now.

# S14: A job waited for ever for a purged dependency

**Found.** By an independent tester of the scheduler (a model). After `job stop --purge` of its dependency, a job was
"waiting for job import, which does not exist".

**Cause.** A purged job could not be told from one that is yet to be submitted. Likewise, a purged child was replaced by
a later one.

**Fix.** A waiting job records each dependency that it has seen to exist, and fails if one of them disappears.

**Tests.** `ScheduleTest.purgeOfADependencyFailsTheJobsThatWaitForIt` and `laterChildDoesNotReplaceAPurgedOne`. The
tester's reproduction on real processes passes now.

# S26: a drain made a healthy rollout fail

**Found by** an independent tester of the scheduler (a model). The rollout was reverted with "no task became healthy", although
one did every 2 s.

**Cause.** Only a new maximum of healthy tasks reset the deadline, and the drain of updated tasks used the whole budget.

**Fix.** A newer task of the version that becomes healthy resets it too, unless its slot has failed before.

**Test.** `RolloutProgressTest.drainOfUpdatedTasksCountsAsProgress` failed without the fix. The tester's reproduction on real
processes now holds.

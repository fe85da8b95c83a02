# V8: an apply that raised `count` waited for ever for a task to start

**Found by** a tester (a model), on real processes. Every later apply waited too.

**Cause.** Only a rollout had a deadline.

**Fix.** The change fails if no further task starts for `progress_deadline`. The time does not count while the job is blocked.

**Cost.** A new leader starts that time again.

**Test.** `ReleaseProgressTest.scalingWhoseTaskDoesNotStartHaltsAtTheProgressDeadline` failed without the fix. The tester's reproduction on real processes passes.

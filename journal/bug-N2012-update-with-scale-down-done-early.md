# N2012: a change of both the tasks and `count` was done while its surplus tasks still ran

**Found by** a tester (a model), on real processes. It is a variation of [N1730](bug-N1730-scale-down-done-early.md).

**Cause.** Only a change without a rollout waited for them.

**Fix.** Every change that lowers the count waits. Waiting after every rollout would have added one `shutdown_delay` to each job with `max_surge`.

**Cost.** The release waits for the slowest surplus task.

**Test.** `ReleaseProgressTest.rolloutThatLowersTheCountIsDoneOnceItsSurplusTasksHaveExited` failed without the fix. The reproduction on real processes passes.

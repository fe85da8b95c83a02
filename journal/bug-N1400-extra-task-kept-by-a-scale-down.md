# N1400: a job ran two extra tasks with `max_surge: 1`

**Found by** the benchmark's checker, in `chaos --jobs mixed` at full size (`needless_extra_slot`).

**How it showed.** A service of 13 tasks had an extra task in slot 13, for tasks on lost workers. It was scaled to 12, and kept that task. The next update started another in slot 12.

**Cause.** The extra slots are the indexes from `count` up. After a scale-down an extra task lies above them. It is kept while a regular slot is unavailable, but did not count towards `max_surge`.

**Fix.** It counts, so empty extra slots wait until it has ended.

**Not chosen.** Stopping the kept task stops a healthy task beyond the budget. Counting it as the rollout's extra task would stop an old task before the new version has been tried.

**Tests.** `LostWorkerSurgeTest.rolloutAfterAScaleDownHasNoMoreExtraTasksThanMaxSurge` failed without the fix. `RandomRolloutTest` now checks the limit whenever an extra slot is filled. The benchmark's run was not repeated for this entry.

**Cost.** Such a rollout stops no healthy task until the unavailable slots have recovered, as it does without the scale-down.
A scale-down can still turn a regular task into an extra one beside a kept one. That adds no task.

# N127: a plan omitted the effects of max_surge

**Found by** an independent tester of the scheduler (a model). On a full cluster, the plan of an update with `max_surge: 1` had no
preemption and nothing blocked. The submission preempted a task, or was blocked.

**Cause.** The preview set `max_surge` to 0, because its tasks never become healthy.

**Fix.** The preview keeps `max_surge`, marks the extra slots' tasks as healthy, and runs the scheduler again. If only some fit, it
continues with that many. If none fits, nothing is replaced, and the extra slots count as blocked.

**Test.** `JobPreviewTest.previewIncludesTheExtraSlots` compares the preview with the rollout, and failed without the fix.

**Cost.** None. The preview still places no replacement for a victim. When a rollout enlarges its tasks, such a replacement can take freed
capacity and be preempted too: in one test the rollout preempted 12 tasks, and the plan 6.

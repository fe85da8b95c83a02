# S9: a failing version that lowered the count left no healthy task

**Found by** an independent tester of the scheduler (a model). With `max_surge: 1`, a change from 2 tasks to 1 failing task left
none healthy for 6 s.

**Cause.** The old task in slot 1 served as the extra slot, but lacked `Task.extra`, so the scale-down stopped it.

**Fix.** The reconciler already marked such a task when this report was examined. The reverse was still wrong: an extra slot that
a scale-up adopted kept the mark, so a later scale-down kept it beyond `progress_deadline`. The mark now follows the count in both
directions.

**Test.** `RolloutProgressTest.scaleDownEndsAnExtraSlotThatAScaleUpHadAdopted` failed without the fix.
`failingVersionThatLowersTheCountKeepsAHealthyTask` and the reproduction on real processes held before and after.

# N129: a batch job counted the previous run's slots

**Found by** an independent tester of the scheduler (a model). After `job restart` of a completed job whose tasks had to wait, the API, the
CLI and the UI said that all slots had completed.

**Cause.** The stored summary counts a slot by the reason of its last end, whatever that end's revision or the slot's index.

**Fix.** The views and the job metrics count only the ends of the current revision below `count`, and none for a template
(`BatchRuns.countEnds`). The stored summary is as before: it is updated slot by slot, and a new revision writes no slot.

**Test.** `JobViewsTest.batchJobCountsOnlyTheSlotsOfItsCurrentRun`.

**Cost.** Rendering a batch job that has ended slots visits its slots, as rendering a service's rollout does.

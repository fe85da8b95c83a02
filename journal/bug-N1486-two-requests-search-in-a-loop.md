# N1486: a job searched in a loop, and its canary never started

**Found by** `RandomRolloutTest` in seed 10275, which never ended. It was the only failure in the first 10,276 seeds, and also loops at ccec5f2d.

**How it showed.** A service with volumes and canaries had two kinds of empty slots: one without a volume, and two whose volumes were on the only free worker. Its fallback version could not start there.
The leader searched for workers without a pause, and no canary started.

**Causes.**

1. The worker was offered to the first slot, which must leave it to the slots with volumes. Those then tried only the old version, although they could have become canaries.
2. The refused plan caused an offer of that worker. When one of the job's two requests declined an offer, the other searched at once, and its plan was refused again.

**Fix.** Such a slot also tries the canary. A worker that one request declines is offered to the other directly, without a search.

**Tests.** `CanaryTest.emptySlotWithAVolumeBecomesTheCanaryBehindOneWithout` failed without the first fix. `RandomRolloutTest.twoRequestsThatDeclineAWorkerDoNotSearchInALoop` loops without both, and the second alone ends it.
No test isolates the second fix while the first is in place.

**Cost.** None measured.

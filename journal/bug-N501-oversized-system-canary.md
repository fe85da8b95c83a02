# N501: a system version that fitted nowhere stopped the former service's tasks

**Found by** an independent tester of the fixes (a model).

**Symptom.** A service with four tasks on one worker became a system job that needs twice that worker's cores. All four stopped within a second, despite `max_parallel: 1`, and none ran until the revert.

**Cause.** Tasks that blocked a system slot were stopped without a check that the new version would fit on the emptied worker. The slots whose index is no
eligible worker's id did not count as unavailable.

**Fix.** Only the tasks whose stop lets the new version fit are stopped, and only such a worker is reserved for it. Before the promotion every slot of the
former service counts, so at most one more than `max_parallel` is unavailable.

**Test.** In `CanaryCapacityTest`, `systemVersionThatFitsNowhereKeepsTheFormerServiceUp`, `systemVersionThatFitsNowhereStopsOnlyOneTask`,
`formerServiceRestartsOnAWorkerThatCannotFitTheCanary`, `canaryThatNeedsTheOnlyWorkerStopsOneMoreTaskThanMaxParallel` and
`formerServicesTasksLeaveTheCanarysWorkerSequentially` failed without the fix. The tester's script passes on real processes, with 3 of 4 tasks running until the revert.

**Cost.** A canary does not start if it needs more old tasks off its worker than that limit allows, and those fit on no other worker. Its rollout fails at
`progress_deadline`, unless `max_parallel` is raised. In 1,500 random changes of type on small, often full clusters in the controller's fixture, that happened in 43 of the 927
with a healthy version that fitted.

# N1323: `job plan` counted only part of a preempted gang (fixed)

**Found by** an independent tester (a model), on real processes. The plan said `Preempts: 1 tasks`, and the run stopped all 5 tasks of a gang.

**Cause.** The preview counted the reason `preempted`. A victim's peers stop as `peer_stopped`.

**Fix.** It also counts that reason in other jobs than the planned one. `GangPlacementTest.previewCountsAllTasksOfAPreemptedGang` failed before.

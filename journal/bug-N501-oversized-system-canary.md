# N501: a system version that fits nowhere stops the former service's tasks

**Found by** an independent tester of the fixes (a model). **Open; no fix was attempted.**

**Symptom.** A service with four tasks on one worker became a system job that needs twice that worker's cores. All four stopped within a second, despite `max_parallel: 1`, and none ran until the revert.

**Cause** (by reading). Tasks that block a system slot are stopped without a check that the new version would fit on the emptied worker.

**Test.** `CanaryCapacityTest.systemVersionThatFitsNowhereKeepsTheFormerServiceUp` is expected to fail.

**Cost.** None, because nothing was fixed.

# N1910: the revert of a halted apply without changes undid the apply before it

**Found by** a model that read the code for variations of [V3](bug-V3-ci-script-reverts-good-deployment.md). An unchanged apply waits for the rollout of a manual restart, and halts if that fails. The CI script then reverts.

**Cause.** Only an apply that changes a job replaced the undo set.

**Fix.** A halt replaces it too.

**Cost.** The apply before the halted one can no longer be reverted, as after any other halt.

**Test.** `ReleaseProgressTest.revertOfAHaltedApplyWithoutChangesKeepsTheApplyBeforeIt` failed without the fix. It was not run on real processes.

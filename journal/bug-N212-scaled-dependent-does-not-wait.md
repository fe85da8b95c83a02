# N212: a finished job's new slots ignored depends_on

**Found by** an independent tester of the scheduler (a model), as a lead from the code. A completed job was scaled up while its dependency
ran again, and the new slot started at once.

**Cause.** `dependencies_met` was cleared only by a new revision.

**Fix.** A change that gives a finished job slots to run clears it (`BatchRuns.resumeOrFinish`). A change that starts nothing does not, so a
completed job cannot fail by it.

**Test.** `RerunTest.newSlotOfAFinishedJobWaitsForItsDependencies` failed without the fix.

**Cost.** As after `job restart`, the job waits if its dependency has since been deleted.

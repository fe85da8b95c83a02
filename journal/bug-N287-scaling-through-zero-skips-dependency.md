# N287: a finished job that was scaled through 0 ran without its dependency

**Found by** an independent tester of the fixes (a model). The dependency had failed in a later run. `scale 2` rightly ran nothing, but `scale 0` and then `scale 2` ran a slot.

**Cause.** The fix of N212 skipped a count of 0. The job then no longer counted as finished, and kept the mark that its dependencies were met.

**Fix.** Scaling a finished job to 0 clears that mark too.

**Test.** `RerunTest.jobThatIsScaledThroughZeroWaitsForItsDependencies` failed without the fix. The tester's reproduction on real processes passes.

**Cost.** At count 0 such a job shows as `waiting` or `failed`, by its dependencies.

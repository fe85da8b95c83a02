# N252: a completed job stayed failed or waiting after a scale-up was undone

**Found by** an independent tester of the scheduler's fixes (a model). A completed job was scaled up after its dependency had failed or was
purged, and then scaled down again. It stayed `failed` or `waiting`, although every slot had completed.

**Cause.** The fix of N212 made the job wait for its dependencies again, and nothing ended that wait when no slot was left to run.

**Fix.** A change that leaves a waiting job no slot to run finishes it, whatever its dependencies.

**Test.** `RerunTest.undoneScaleUpCompletesTheJobWithoutItsDependency` failed without the fix.

**Cost.** None.

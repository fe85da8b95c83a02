# N493: beside a disabled fallback version, a blocked canary kept losing its turn

**Found by** an independent tester of the fixes (a model), on real processes. The job alternated between `blocked` and `pending` for up
to 32 s at a time, and a later job took the capacity.

**Cause.** The empty slots alternate between the two versions. A disabled fallback version asks for no worker, so the job left the
queue in every second period.

**Fix.** The new version is always preferred then. Each period only rotates the slots that may become canaries.

**Test.** `CanaryCapacityTest.canaryBesideADisabledFallbackStaysAheadOfALaterJob` failed without the fix.

**Cost.** None measured: the job takes the same passes as before.

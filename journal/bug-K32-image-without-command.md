# K32: a job whose image has no command completed

**Found by** an independent check of release 0.2.0 (a model). The job ran nothing, and succeeded.

**Cause.** umoci's runtime configuration has the default command `sh`.

**Fix.** The worker reads the image's own configuration, and fails the start.

**Test.** `ContainerTest.imageWithoutACommandFailsToStart` failed without the fix. The tester's reproduction on real processes passes.

**Cost.** None.

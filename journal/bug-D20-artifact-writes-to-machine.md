# D20: a container's artifacts were written to the machine

**Found by** an independent tester of data and secrets (a model). One archive held an absolute link, and a second artifact was written
through it.

**Cause.** Artifacts were unpacked with the view of a task without an image.

**Fix.** For a job with an image, the unpacking sees only the system directories and the exposed paths of the machine, all read-only.

**Test.** `SandboxTest.artifactOfAContainerWritesNothingOnTheMachine` failed without the fix. The tester's reproduction on real processes
passes.

**Cost.** The decompressors must be in those directories.

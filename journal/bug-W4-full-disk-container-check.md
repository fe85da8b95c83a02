# W4: a full disk stopped containers with a command check

**Found by** an independent tester of the workers (a model). The check `true` failed with "no space left on device".

**Cause.** Each check wrote a PID file to the data disk, for the script that killed it at its timeout.

**Fix.** The supervisor finds a check's processes in `/proc` and kills them itself, so a check writes nothing.

**Test.** `ContainerTest.checkCreatesNoFileOnTheWorkersDisk` failed without the fix. The tester's reproduction on real processes passes.

**Cost.** None.

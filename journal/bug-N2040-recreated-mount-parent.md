# N2040: the recreated parent of a volume belonged to root

**Found by** an independent tester of the fixes (a model), on real processes.

**How it showed.** A job had a volume at `app/data`, and its init command ran `mv app old`. On a root worker, the main command could then create no file in `app`.

**Cause.** Since [each stage gets its own mounts](sandbox-stages.md), the supervisor creates a missing mount point again. Only the first stage gave its ancestors to the task's user.

**Fix.** Every stage creates the missing ancestors for that user. An existing one keeps the owner that an init command has given it.

**Test.** `MountOrderTest.recreatedParentOfAVolumeBelongsToTheTask` failed without the fix, with and without an image. The tester's script passes.

**Cost.** A few `stat` calls for each stage.

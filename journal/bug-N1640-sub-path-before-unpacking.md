# N1640: a task wrote to a deleted file through a `sub_path`

**Found by** an independent tester (a model), on real processes.

**How it showed.** After an artifact's update, the new task read the old version of a file that it mounted with `sub_path`. What it appended and synced was in no file of the volume.

**Cause.** All commands got their mounts before the first one ran, and the unpacker then renamed the new file over the mounted one. An init command had the same effect.

**Fix.** [Sandboxes are created in stages](sandbox-stages.md). A `sub_path` may now also be a file that the artifact provides at the first start, even a read-only one.

**Test.** `MountOrderTest.subPathShowsTheFileThatTheArtifactHasInstalled` and `subPathShowsTheDirectoryThatAnInitCommandHasReplaced` failed without the fix, with and without an image. The tester's script passes.

**Cost.** A task passes the start queue once more for its unpacker and for each init command.

# N119: rendered secrets stayed on disk below a linked `tasks` directory

**Found by** an independent tester of workers and volumes (a model). `DATA_DIR/tasks` was a symbolic link to another disk.

**Cause.** The check against a task's own links compared a resolved path with an unresolved one, and skipped every file. The lookup of a user in an image had the same mistake, for a linked `cache`.

**Fix.** Both sides are resolved.

**Test.** `TaskFilesTest.renderedFilesAreDeletedBelowALinkedTasksDirectory` failed without the fix. The tester's reproduction on real processes passes. The lookup has no test.

**Cost.** None.

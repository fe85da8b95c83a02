# W13: `resources.disk` ignored unlinked files

**Found by** an independent tester of the workers (a model). A task with a limit of 10 MiB held 100 MiB in a temporary file.

**Cause.** `du` sees only files that have a name.

**Fix.** Each measurement adds the unlinked files that the task's processes have open in its own mounts. A file that is only mapped, or in
transit on a socket, is still not counted.

**Test.** `SandboxTest.diskLimitCountsAnUnlinkedFile` failed without the fix. The tester's reproduction on real processes passes.

**Cost.** Each measurement reads the descriptors of the task's processes.

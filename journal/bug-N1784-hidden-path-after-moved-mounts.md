# N1784: a rotated hidden file stayed visible to a task that had changed its mounts

**Found by** an independent tester (a model), on real processes.

**How it showed.** A task that had renamed the parent of its volume, or had its own mount namespace, still read the new content after 10 s.

**Cause.** The monitor looked only at the paths of the task's start, in the namespace of its first process.

**Fix.** It [reads the kernel's mount tables](hidden-path-covers.md), for each namespace among the task's processes.

**Test.** `SandboxTest.hiddenFileIsHiddenAgainAfterTheTaskHasChangedItsMounts` failed without the fix, in all three cases. The tester's script passes.

**Cost.** See the same entry.

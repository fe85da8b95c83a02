# D14: a later mount below a read-only host volume was writable

**Found by** an independent tester of data and secrets (a model). A task overwrote a file in a file system that was mounted after its start.

**Cause.** A mount propagates with its own flags, not with those of the read-only bind.

**Fix.** Read-only binds are private. That includes exposed paths, containers, and the system directories of a non-root worker. A mount made
during the task's setup, between the reading of the mount table and the bind, is still missed.

**Test.** `SandboxTest.laterMountBelowAReadOnlyPathIsNotWritable` failed without the fix. The tester's reproduction on real processes
passes.

**Cost.** A running task does not see later mounts and unmounts below a read-only path, including those of an automounter.

# I3: the expansion of one command ended the supervisor

**Found by** an independent tester of inputs (a model). 16,000 times `${A}` with a value of 65,000 characters ended the supervisor with
OutOfMemoryError, after each lease.

**Cause.** The expansion had no bound.

**Fix.** It was bounded at 2 MiB with the other byte bounds of 0.3.0, for the main command, init commands, sidecars and checks, with and
without an image. Such a task fails to start; a container's check fails.

**Relative.** A container's sandbox kept its expanded command for the task's life: 18 MB for 10 tasks. It now drops it.
`ContainerTest.supervisorDoesNotRetainExpandedCommands` failed without that.

**Test.** `WorkerBoundsTest` has such a command. The tester's reproduction on real processes passes.

**Cost.** None: the kernel's usual limit for arguments is the same.

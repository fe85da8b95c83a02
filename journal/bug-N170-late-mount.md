# N170: a task got the directory below a volume's file system

**Found by** an independent tester of the workers (a model), as a lead from reading. On real processes, a file system was mounted on a host volume after the
worker's start. A task ran without its files, and would have written to the covered directory.

**Cause.** The supervisor has a mount namespace of its own. Later mounts reach it only below a shared mount, which systemd provides and other systems may not.

**Fix.** The supervisor holds the machine's mount table open, and compares it with its own before it starts a task with a volume. If it lacks a mount at or above
the volume, the task fails to start with that reason. It does not import the mount, which a worker that is not root could not do.

**Test.** `LateMountTest` failed without the fix, for a private mount. On real processes, that task now fails to start.

**Cost.** Two reads of a mount table for each volume of a starting task. Such a task runs on that worker only once the supervisor has been replaced.

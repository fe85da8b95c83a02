# N124: no supervisor started on a disk without a free inode

**Found by** an independent tester of the workers (a model). A task used up the inodes and the supervisor was killed. The worker stayed
`down`, because only a supervisor deletes the directories of tasks.

**Cause.** The agent renamed `supervisor.log`, and could not create a new one.

**Fix.** It copies and truncates the log, and leaves it as it is if the copy fails.

**Test.** `WorkerBoundsTest.supervisorStartsAndFreesADiskWithoutAFreeInode` failed without the fix. The tester's reproduction on real
processes passes.

**Cost.** A copy of about 10 MiB at most when a supervisor starts.

# N383: one unresponsive hidden path kept all others from being hidden again

**Found by** an independent tester of the fixes (a model), by reading. The same tester measured 0.9 s for 100 tasks, where the manual said 250 ms.

**Cause.** One thread polled every path and ran every `mount`. Covering one path in a host volume also resolved all the others.

**Fix.** Each path has its own check, which accesses no other hidden path, and covers up to 8 commands at a time.

**Test.** `SandboxTest.unresponsiveHiddenPathDelaysNoOtherOne` failed without the fix. It runs a real agent and supervisor beside a FUSE mount that never answers.
The tester's measurement now gives 0.4 s.

**Cost.** Up to one pooled thread for each hidden path, and 8 after its replacement.

## The start of tasks

An unresponsive hidden path still blocked every start, since a task must resolve the path to hide it. It is now resolved one component at a time, and each network or FUSE file system on the way is probed first.
One that does not answer within 2 s is covered as a whole, which needs no request to it. The cover has mode 0, so that the task gets an error instead of an empty directory.
Local file systems are not probed: a busy machine would otherwise lose `/var` for the life of a task.

`SandboxTest.taskStartsBesideAnUnresponsiveHiddenPath` now passes. It slept for 3 s and then looked for a file; it now requires the task's completion while the mount still hangs.

**Cost.** A task that starts during the outage lacks that file system until it is replaced. A start still blocks if the hung file system is inside one of the task's own volumes or a read-only exposed path.

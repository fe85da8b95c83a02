# N383: one unresponsive hidden path kept all others from being hidden again

**Found by** an independent tester of the fixes (a model), by reading. The same tester measured 0.9 s for 100 tasks, where the manual said 250 ms.

**Cause.** One thread polled every path and ran every `mount`. Covering one path in a host volume also resolved all the others.

**Fix.** Each path has its own check, which accesses no other hidden path, and covers up to 8 commands at a time.

**Test.** `SandboxTest.unresponsiveHiddenPathDelaysNoOtherOne` failed without the fix. It runs a real agent and supervisor beside a FUSE mount that never answers.
The tester's measurement now gives 0.4 s.

**Cost.** Up to one pooled thread for each hidden path, and 8 after its replacement. An unresponsive hidden path still blocks the start of tasks, which must hide it:
`SandboxTest.taskStartsBesideAnUnresponsiveHiddenPath` is expected to fail.

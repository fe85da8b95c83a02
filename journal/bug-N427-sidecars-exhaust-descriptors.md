# N427: containers with sidecars exhausted the supervisor's descriptors

**Found by** an independent tester of the fixes to workers (a model). With a limit of 2,048, 152 such tasks made another namespace's starts fail.

**Cause.** The second fix of W21 added a performance event to each pidfd, for both runc and its program: 13 descriptors for two commands, where the budget counts 10.

**Fix.** The program's descriptors replace those of runc. The tester's reproduction passes.

**Test.** `ExitOrderTest.programReplacesItsRuntimeUnlessItHasExited` failed without the fix.

**Cost.** None measured; such a task holds four descriptors fewer.

**Since then.** [W21's third fix](bug-W21-sidecar-exit-order.md#the-third-fix-exit-codes-within-a-grace-period) deleted these descriptors, and the test.

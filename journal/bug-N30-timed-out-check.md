# N30: a container's timed-out check left live processes, and its script continued

**Found by** an independent tester of the fix of [K36](bug-K36-container-zombies.md) (a model). Each timeout of `(sleep 777 &); sleep 888`
left a `sleep 777`, and `sleep 888 || echo ran >>file` wrote the file.

**Cause.** That fix kills children before their parents, and no longer killed the process group.

**Fix.** The group is killed last. At first the check's processes also lost their limits of open files and address space, which did not
stop a shell's builtins. Now they are stopped: see [N86](bug-N86-timed-out-check-continues.md).

**Test.** `ContainerTest.checkThatTimesOutLeavesNoLiveProcessAndRunsNoFurtherCommand` failed without the fix. The tester's reproduction on
real processes passes.

**Cost.** None.

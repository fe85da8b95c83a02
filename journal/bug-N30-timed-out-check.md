# N30: a container's timed-out check left live processes, and its script continued

**Found by** an independent tester of the fix of [K36](bug-K36-container-zombies.md) (a model). Each timeout of `(sleep 777 &); sleep 888`
left a `sleep 777`, and `sleep 888 || echo ran >>file` wrote the file.

**Cause.** That fix kills children before their parents, and no longer killed the process group.

**Fix.** The group is killed last. Before the first kill, the check's processes also lose their limits of open files and address space, so
they can open no file and run no program.

**Test.** `ContainerTest.checkThatTimesOutLeavesNoLiveProcessAndRunsNoFurtherCommand` failed without the fix. The tester's reproduction on
real processes passes.

**Cost.** None.

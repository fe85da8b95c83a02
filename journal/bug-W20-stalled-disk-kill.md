# W20: tasks outlived a killed supervisor while its disk was stalled

**Found by** an independent tester of the workers (a model). With a frozen file system and 16 starts in progress, a task survived `kill -9`
of its supervisor, and the kernel timer.

**Cause.** A task's parent-death signal comes when the *thread* that forked it exits. Those threads also wrote the next tasks' directories,
so they slept uninterruptibly.

**Fix.** One thread forks every command, and does nothing else.

**Test.** `StalledDiskTest.tasksDieWithASupervisorWhoseStartsAreBlocked` failed without the fix. The tester's reproduction on real processes
passes, with a kill and with a pause.

**Cost.** The forks of a burst of starts are serial. That was not measured.

# K36: checks that timed out left zombies in a container

**Found by** an independent tester (a model). 19 zombies accumulated in 45 s.

**Cause.** The check's processes were killed together, so the children passed to the container's PID 1, which is the job's program and may
reap nothing.

**Fix.** The supervisor sets `RLIMIT_NPROC` of the check's processes to 0, and kills those without children first, so that their parents
reap them. After 2 s it kills all.

**Failed attempt.** At first the check's output was closed at the timeout. The shell then died of SIGPIPE when it printed "Killed", before
it had reaped its second child.

**Open** for a child that the check never waits for; `checkThatTimesOutWithABackgroundProcessLeavesNoZombie` is expected to fail. That needs
another PID 1, and the documentation promises that the program is PID 1.

**Test.** `ContainerTest.checkThatTimesOutLeavesNoZombie` failed without the fix. The tester's reproduction on real processes passes.

**Cost.** A check's script can continue for up to 2 s after its timeout, without forking, running a program or opening a file.

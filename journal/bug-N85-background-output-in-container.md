# N85: a command's background process died at its first output

**Found by** an independent tester of the fixes (a model), on real processes. In a container, an exec command exited with 0, and its
background process died when it wrote. A check that exited with 0 and left such a process never passed. The test then showed that the
background process of a check dies without an image too.

**Cause.** The fix of [N27](bug-N27-image-shell.md) killed runc, the only reader of the command's pipes, and only once runc was idle, which
a writing process could prevent. Without an image, the JDK closes the pipes when the command exits.

**Fix.** The supervisor holds a further reading end of each pipe. If a writer remains after the command's result, it hands that end to a
`cat` in the task's PID namespace and cgroup. To know when runc has copied all of the command's output, it writes 16 random bytes to runc's
pipes after the exit, and ends each stream where they arrive.

**Not chosen.** Leaving runc as the reader would keep its threads and memory for each background process. A reader in the supervisor would
let a task use up the supervisor's descriptors.

**Test.** `ContainerTest.backgroundProcessOfACheckOrExecCommandSurvivesItsOutput` and
`execOutputIsCompleteAlthoughABackgroundProcessNeverStopsWriting` failed without the fix. A script with both symptoms passes on real processes.

**Cost.** One or two descriptors while a command runs, and a process of the task for each pipe that a background process keeps open.

# W21: a sidecar that ended with the main command failed the task

**Found by** an independent tester of the workers (a model). With `cat pipe` as the sidecar, 24 to 38 of 100 successful tasks failed.

**Cause.** Exits were ordered by when the teardown of their namespaces and the copy of their output finished.

**Fix.** Each program's pidfd is in one epoll instance, whose queue is the kernel's order of exits. That alone cannot be exact: an exiting
process closes its pipes first, so their reader can overtake it. A sidecar that exits with 0 or of SIGPIPE therefore counts as first only if
the main program has not begun to exit.

Wrong results in 100 tasks on real processes, on a busy machine, without and with an image:

| The two commands share a FIFO | Before | After |
|---|---|---|
| The main command exits with 0, then the sidecar with 0 | 29, 29 | 0, 0 |
| The main command exits with 0, then the sidecar with 1 | 18, 19 | 1, 0 |
| The sidecar exits with 1, then the main command with 0 | 56, 33 | 3, 0 |

**Second fix.** The last two rows need an event from before the pipes close. A `ptrace` stop would route every signal through the supervisor and lock
out debuggers. A performance event that counts nothing has neither drawback: the kernel ends it at the beginning of an exit, and its descriptor joins the same
epoll queue. The exit code of a sidecar that is still exiting comes from `/proc`. In 100 tasks for each of the last two rows, without an image, 12 and 17
results were wrong before, and none afterwards. With an image, none was in either run.

**Limits.** The order is that of the first fix where the kernel refuses the event, as `kernel.perf_event_paranoid` above 2 can for a worker that is not
root, or where it ends the event only after the files. Only Linux 7.3 on x86-64 was run. A program that closes its output before it exits, as those of
coreutils do, can really exit after its reader. Without the event, two processes that are both exiting show no order in `/proc`.
`ContainerTest.sidecarsFailureComesFirstWithoutPerformanceEvents` refuses the call with seccomp, and is expected to fail.
The event caused [N427](bug-N427-sidecars-exhaust-descriptors.md) and [N429](bug-N429-exit-event-at-exec.md).

**Test.** `TaskEndTest.sidecarThatExitsWithTheMainCommandDoesNotFailTheTask` and `orderOfExitsDecidesAlthoughTheSupervisorSeesThemTogether`
failed without the first fix, and `ContainerTest.sidecarWhoseFailureEndsTheMainCommandsInputFailsTheTask` without the second.

**Cost.** For a task with sidecars, one descriptor. For each of its commands, two descriptors and a locked page.

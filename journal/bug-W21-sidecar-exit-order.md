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

**Open.** The last two rows remain inexact when one exit causes the other at once. An exact order needs an event from before the pipes
close, such as a `ptrace` stop, which would route every signal through the supervisor and lock out debuggers. Even that would miss a program that closes
its output before it exits, as those of coreutils do. Sampling whether the sidecar has begun to exit cannot tell the last two rows apart: in both, each process has
by the time that the supervisor looks. `ContainerTest.sidecarWhoseFailureEndsTheMainCommandsInputFailsTheTask` prolongs the sidecar's exit, and is expected to fail.

**Test.** `TaskEndTest.sidecarThatExitsWithTheMainCommandDoesNotFailTheTask` and `orderOfExitsDecidesAlthoughTheSupervisorSeesThemTogether`
failed without the fix. The tester's reproduction on real processes passes.

**Cost.** For a task with sidecars, one descriptor, and one or two for each command.

# W21: a sidecar that ended with the main command failed the task

**Found by** an independent tester of the workers (a model). With `cat pipe` as the sidecar, 24 to 38 of 100 successful tasks failed.

**Cause.** Exits were ordered by when the teardown of their namespaces and the copy of their output finished.

**First fix.** Each program's pidfd is in one epoll instance, whose queue is the kernel's order of exits. That alone cannot be exact: an exiting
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
`ContainerTest.sidecarsFailureComesFirstWithoutPerformanceEvents` refuses the call with seccomp, and was expected to fail.
The event caused [N427](bug-N427-sidecars-exhaust-descriptors.md) and [N429](bug-N429-exit-event-at-exec.md).

**Tests of those fixes.** `TaskEndTest.sidecarThatExitsWithTheMainCommandDoesNotFailTheTask` and `orderOfExitsDecidesAlthoughTheSupervisorSeesThemTogether`
failed without the first fix, and `ContainerTest.sidecarWhoseFailureEndsTheMainCommandsInputFailsTheTask` without the second.

**Their cost.** For a task with sidecars, one descriptor. For each of its commands, two descriptors and a locked page.

## The third fix: exit codes within a grace period

Both fixes answered the wrong question. In `echo x >pipe; exit 1` the pipe closes before the exit begins, so the effect can really precede its cause, and an exact
order gives a wrong result. Now the order is not asked for. Exits within 1 s of each other are judged by their codes: the main command's failure, or else a
sidecar's, or else success. `ExitOrder`, `ExitEvent`, the pidfds and the performance events are gone.

Results of 50 tasks on real processes, on a busy machine, without and with an image:

| Main command; sidecar | Release 0.3.0 | Now |
|---|---|---|
| Writes and exits with 0; reads and exits with 0 | 50, 50 completed | The same |
| Reads and exits with 0; writes and exits with 1 | 2, 1 completed, although their source failed | All have the sidecar's failure |
| Writes and exits with 2; reads and exits with 1 | 0, 43 have the sidecar's code | All have 2, and name the sidecar |
| Writes and exits with 0; reads and exits with 1 | 50, 7 completed, and the rest failed | All have the sidecar's failure |

The second and the last row cannot be told apart without an order. A needless retry is better than a success without its input or its output, so both fail.

| Option | Judgement |
|---|---|
| Wait only after a sidecar's exit, and send SIGTERM at once after the main command's | No delay, but the second row stays a race: the signal can reach the sidecar between its `close` and its `exit`. |
| Send SIGTERM at once, and count every code but 143 | Programs may answer SIGTERM with 1 or 2. |
| A job field for the period | No known case needs another value. |
| **Wait in both directions, but not after a failure of the main command, whose code wins anyway** | Chosen. The others were not built. |

At the end of the period `/proc` still says whether a program has begun to exit, and with which code. An exit that takes long, or output that waits for the disk, thus does not count as running.

**Limits.** A sidecar that closes its pipe and fails more than 1 s after the main command's success is not noticed. A SIGKILL of the task, as at the end of its lease, ends the period early.

**Tests.** `TaskEndTest.exitCodesDecideInEitherOrder` replaces the test of the order. It and the two tests with `Shortly` in their names failed before.

**Cost.** A successful task with a running sidecar ends 1 s later, and its result is stored that much later. A task runs for 1 s without its failed sidecar. Each command holds two descriptors fewer.

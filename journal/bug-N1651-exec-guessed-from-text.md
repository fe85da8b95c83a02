# N1651: `at_most_once` ran a slot twice because of its error text

**Found by** an independent tester (a model), on real processes.

**How it showed.** A container's program did its work, printed a line like that of runc's failed `exec`, and exited within 10 ms. Four of five slots ran twice.

**Cause.** If runc reaped the process before a poll had seen its `exec`, a regular expression decided. [N296](bug-N296-missing-interpreter.md) had accepted that.

**Fix.** The process is kept as a zombie until the kernel's flag `PF_FORKNOEXEC` has been read. runc reads its `exec.fifo` to the end before it begins to reap, so the supervisor holds a second
writing end of that FIFO. A `createRuntime` hook waits until the supervisor has it. If a runtime has no such FIFO, an unseen process counts as started.

| Option | Judgement |
|---|---|
| Count every unseen process as started | Safe, but a missing interpreter would nearly always be `failed`, with its message unmasked |
| A `poststart` hook that blocks runc | As I read runc 1.1, it runs that hook before the `exec`. Not tried |
| Stop runc with a signal | Nothing says when: the container cannot proceed without runc until just before the `exec` |
| Open the FIFO without a hook | A late poll would miss it |
| **A hook, and a second writer** | Chosen. It relies on a file name of runc; `ContainerTest.scriptWithAMissingInterpreterFailsToStart` would show a change |

**Test.** `ContainerTest.scriptThatReportsItsOwnFailedExecHasStarted` failed without the fix. The tester's script passes.

**Cost.** One short shell for each container, and up to one more poll of 10 ms. Not measured.

# N296: a script whose interpreter is missing ends as `failed`

**Found by** an independent tester of the workers (a model), as a lead, which a developer repeated.

**How it showed.** The task ended as `failed` with exit code 127, although its program never ran, which is otherwise `start_failed`.

**Cause.** The launch shell announces the start before its `exec`, whose failure then looked like an exit of the program.

**Fix.** Without an image, a shell whose `exec` has failed takes another process name and stops until the supervisor has seen that. On real processes the
task now ends as `start_failed`.

**Test.** `ExecDriverTest.scriptWithAMissingInterpreterFailsToStart` failed without the fix.

**Cost.** One more read of `/proc` in each poll for the `exec`. While the supervisor has no free descriptor, it delays the report of a start.

## In a container

There the task still ended as `failed`, with exit code 1. runc writes its PID file before the `exec`, and its only sign of the failure is a line on the program's standard error.

| Option | Judgement |
|---|---|
| The supervisor checks the interpreter first | The file may come from an init command, and links lead between the image, `/task` and volumes, which only runc assembles. A mistake would refuse a valid program, and root would read paths that a running sidecar can change. It misses a wrong format, and an ELF file's loader needs a parser. |
| A `createContainer` hook checks it | It sees the assembled mounts, but must resolve links in shell, forks at every start, and misses the same cases. |
| Match runc's line alone | The start has been reported by then, and any program could print the line at any time. |
| Keep the process as a zombie until its flags are read | Exact. But runc reaps it, and `runc run --detach` changes the path of every signal, stream and exit code. |
| **Report the start once the kernel shows the `exec`, and read runc's line only if the process is gone before that** | Chosen. The others were not built. |

The container's first process is a fork, so it has the flag `PF_FORKNOEXEC` until its `exec` succeeds. The supervisor polls that every 10 ms, after the PID file.
If the process is gone unseen, it has failed to start only if its whole standard error is the one line `exec PROGRAM: ERROR`, with its own name.

**Limits.** A program that prints exactly that about itself, and exits before a poll sees it, counts as not started. If runc changes the line, the result is `failed` again, which the test would show.

**Test.** `ContainerTest.scriptWithAMissingInterpreterFailsToStart` failed before in all four cases: a missing interpreter, a line that ends in CR LF, an interpreter that is
not executable, and no format at all. With the CLI on real processes, a script and a damaged ELF file went from `failed` to `start_failed`.

**Cost.** One more read of `/proc` for each start.

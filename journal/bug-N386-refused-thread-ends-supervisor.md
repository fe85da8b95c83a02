# N386: a poll that could not start a thread ended the supervisor and all tasks

**Found by** an independent tester of the fixes to workers (a model), by reading. It was confirmed on real processes: with the supervisor's `RLIMIT_NPROC` lowered
for five seconds and 40 unresponsive hidden paths, the supervisor exited with `unable to create native thread`.

**Cause.** Since the fix of [N383](bug-N383-stalled-hidden-path.md), each poll of a hidden path takes a pooled thread. The pool throws an `OutOfMemoryError` to its
caller if the kernel refuses a new thread, and an uncaught error halts the supervisor. By reading, the polls of the disk limit and the cleanup of a task had the same flaw.

**Fix.** The pool that they share tries such an action again every 100 ms.

**Test.** `BlockingExecutorTest.actionRunsOnceAThreadCanBeStarted` failed without the retry. On real processes the supervisor now survives, and hides a file that was replaced meanwhile.

**Cost.** One idle thread. The postponed work waits until a thread is available. Starting a task uses other threads, which this fix does not cover.

# N1920: where `/bin/sh` is bash, a failed `exec` counted as a start

**Found by** a developer (a model), who ran the launch script with bash for [N1969](bug-N1969-variables-of-bash.md). It was not run on a whole worker.

**How it showed.** For a script with a missing interpreter, the shell exited without its trap. The task would end as `failed`, with the program's path unmasked in its log.

**Cause.** bash runs no `EXIT` trap after a failed `exec`.

**Fix.** The script sets bash's option `execfail`.

**Test.** `TaskEnvironmentTest.failedExecOfBashIsNoStart` failed without the fix.

**Cost.** None.

# N1969: where `/bin/sh` is bash, some variables were refused or changed

**Found by** an independent tester (a model), on real processes.

**How it showed.** A parameter `UID` failed the start, `GROUPS` was unset, and `RANDOM` had another value.

**Cause.** The launch shell exports the variables. Only dash's `OPTIND` went through `env` instead.

**Fix.** So do bash's own variables, whichever shell the worker has. I tried 306 names from the strings of Debian 12's bash with bash, dash and BusyBox to find them.
Sending every variable through `env` would need no list, but would cost each task an `exec`, and forbid `=` in every program's path.

**Test.** `TaskEnvironmentTest.everyVariableOfBashKeepsTheJobsValue` asks the installed bash for its names, and failed without the fix. The tester's script passes.

**Cost.** One `exec` for a task with such a variable.

# N1776: a variable with a dot turned off the masking of a failed start

**Found by** an independent tester (a model), on real processes.

**How it showed.** With a variable `log.level`, a program with a missing interpreter ended as `failed`, and a `read` token found the secret from its path in the log.

**Cause.** Such variables are set by `env`, whose start was taken for that of the program.

**Fix.** The launch script calls `env` by a path with a random spelling, of 64 times `/` or `./`. A process with that command line has not started yet. If it is gone unseen, it has failed to start
exactly if its standard error has that path, which no program sees. The message is then replaced, since `env` quotes the program's name in its own way.
The name of a zombie would not do: a script that has done its work can end with `exec env ...`, and would then run twice.

**Limit.** An `env` other than GNU's may not print its path. The result is then `failed`, as before.

**Test.** `ExecDriverTest.missingInterpreterFailsTheStartBesideAVariableThatAShellDrops` failed without the fix. The tester's script passes.

**Cost.** The start of a program that exits at once is reported at the end of its standard error.

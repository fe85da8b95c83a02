# N297: `env: {OPTIND: x}` fails the start

**Found by** an independent tester (a model), as a lead, which a developer repeated.

**Cause.** Without an image, a shell sets the task's variables, and it requires a number in `OPTIND`.

**Fix.** The shell holds the value under another name, and `env` renames it, so that no process list shows it.

**Test.** `ExecDriverTest.variableThatAShellInterpretsReachesTheProgram` failed without the fix. The job also completes on real processes.

**Cost.** Only for a job with `OPTIND`: one more `exec`, whose failure counts as the program's, and the program's path cannot contain `=`.

# N193: a job's `PWD` and `OLDPWD` did not reach its task

**Found by.** An independent tester of unusual inputs (a model).

**Symptom.** The job was accepted, and the task had no `OLDPWD`, and its directory as `PWD`.

**Cause.** The launch script changes its directory after it exports the variables.

**Fix.** It exports those two again.

**Test.** `TaskEnvironmentTest.variableThatTheShellMaintainsKeepsTheJobsValue`.

**Cost.** None. An `OPTIND` that is no number still fails the start, with the shell's message.

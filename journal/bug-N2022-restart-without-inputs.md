# N2022: a template restart stopped a task whose successor could not start

**Found by** an independent tester (a model), on real processes. While one template exceeded 1 MiB, a secret in another file was rotated. The service restarted, and had no task from then on.

**Cause.** Since [N1964](bug-N1964-large-template-stops-updates.md) a worker gets the files that did render, and reports the task as stale. The server then restarted the job, although a start needs all inputs.
In 0.4.0 that already happened if the other template named a deleted secret.

**Fix.** A server restarts a job for a stale task only while its latest rendering of that task's inputs has no error.

**Cost.** The file with `on_change: restart` stays old until the error ends.

**Test.** `StaleTasksTest.restartWaitsWhileNoSuccessorCouldStart` failed before, for both errors.

**Rerun.** The task keeps running, and is replaced once the list has shrunk.

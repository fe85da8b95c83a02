# N1720: a repeated `job delete -l` deleted a job that it had never selected

**Found by** a tester (a model), on real processes. Without such a job, the repeat failed.

**Cause.** Each attempt evaluated the selector, and each job had its own idempotency key. `job stop` and `job restart` had the same code.

**Fix.** Before it changes a job, the CLI records the selected names under its key (`POST /v1/selections`), 1,000 at a time, and uses what the servers return.
A hash of the selection would only have refused the repeat of a partial attempt. The time of the first attempt would not have given the first result, since deleted jobs are in no list.

**Cost.** One more write for every 1,000 jobs. The names count toward the size of the idempotency records. The CLI needs servers of this version for these commands.

**Test.** `SelectorCommandsTest.repeatWithAKeyHasTheJobsAndTheResultOfTheFirstAttempt` failed without the fix. The tester's reproduction on real processes passes.

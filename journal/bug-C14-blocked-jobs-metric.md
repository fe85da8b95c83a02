# C14: `tiller_blocked_jobs` counted waiting and failed jobs

**Found by.** An independent tester of the clients (a model).

**Symptom.** The metric was 2 while no job had the status `blocked`.

**Cause.** It counted every `blocked_reason`, which also explains waits, failures and skipped launches.

**Fix.** It counts the API's status.

**Tests.** `StateViewsApiTest.jobThatWaitsForADependencyIsNotCountedAsBlocked`.

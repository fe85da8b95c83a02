# N347: the children of a purged template had no metrics

**Found by** an independent tester of the API and clients (a model).

**Symptom.** `tiller_blocked_jobs` was 1, but no job had a series, and none counted as omitted.

**Cause.** A child was summed under its template, and dropped if there was none.

**Fix.** Such a child has its own series until it has finished.

**Test.** `BlockedJobViewsApiTest.childOfAPurgedTemplateHasItsOwnMetrics` failed without the fix. The tester's script passes on real processes.

**Cost.** More series after a purge, within `job_limit`.

# N192: a template with a blocked child could lose its metrics to healthy jobs

**Found by.** A reading of the code by an independent tester of the clients (a model).

**Symptom.** Beyond `job_limit`, such a template had no series.

**Cause.** The ranking used the status of the template, which is never `blocked`.

**Fix.** It uses the status of each unfinished child too.

**Test.** `StateViewsApiTest.templateWithABlockedChildRanksBeforeHealthyJobs`.

**Cost.** None.

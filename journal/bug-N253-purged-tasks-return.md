# N253: a purged job's tasks returned to its successor's list

**Found by.** An independent tester of the fixes (a model), before the release of 0.3.0.

**Symptom.** They appeared again after six versions of the new job.

**Cause.** The check of [N196](bug-N196-tasks-of-a-purged-job.md) needed the task's version number in the new job's history.

**Fix.** The list also omits a task that ended before the job's current run began, if no retained version has its revision.

**Test.** `StateViewsApiTest.jobListsNoTaskOfAPurgedJobOfItsName`.

**Cost.** That also omits a job's own task from before a stop, once its version is deleted. `/v1/tasks` lists it.

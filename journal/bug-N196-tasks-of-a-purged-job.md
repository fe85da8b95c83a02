# N196: a job listed the tasks of a purged job of its name

**Found by.** An independent tester who checked recorded histories (a model).

**Symptom.** A new job with one slot listed two stopped tasks of "version 1" that it had never run.

**Cause.** Recently stopped tasks are found in the log by their job's name.

**Fix.** `/v1/jobs/{name}/tasks` omits a stopped task whose version number the job has with another revision, or has not reached. `/v1/tasks` still lists it.

**Test.** `StateViewsApiTest.jobListsNoTaskOfAPurgedJobOfItsName`.

**Cost.** None.

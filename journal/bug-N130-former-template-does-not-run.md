# N130: a job whose schedule was removed completed without running

**Found by** an independent tester of the scheduler (a model). A batch job completed, got a `schedule`, and lost it again. It was
`completed` at once, and nothing ran.

**Cause.** `schedule` and `parameters` are not part of the revision, and the template kept the completed slots.

**Fix.** A template that becomes a job starts a new run, as a stopped job does. The run id is part of the revision.

**Test.** `RerunTest.templateThatBecomesAJobRuns` failed without the fix.

**Cost.** None.

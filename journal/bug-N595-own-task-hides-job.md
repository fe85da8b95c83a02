# N595: a job's own stopped task hid the job of that number

**Found by** an independent tester (a model) of the fix of [N534](bug-N534-numeric-job-name.md), on real processes. The job `1` ran task 2, and `task logs 1` printed the output of its stopped task 1.

**Cause.** The digits counted as an id if that task belonged to the job of that name.

**Fix.** That exception is gone: the command fails whenever both exist.

**Test.** `MockApiTest.numericJobNameSelectsNoTaskOfAnotherJob`, whose case for the job's own task had asserted the former choice.

**Cost.** The command also fails if both readings select the same task. A leading zero selects it.

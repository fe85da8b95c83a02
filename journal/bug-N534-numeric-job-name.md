# N534: `task exec JOB` ran in another job's task if the name consisted of digits

**Found by** an independent tester (a model), on real processes. `task exec 17`, meant for the job `17`, ran in task 17 of another namespace.

**Cause.** `task exec` and `task logs` took any digits for a task's id.

**Fix.** They first look for a job of that name. If there is one, the digits select it, unless a task has that id. In that case the command fails and says how to select either.

**Test.** `MockApiTest.numericJobNameSelectsNoTaskOfAnotherJob` failed without the fix. The tester's reproduction now gets that error.

**Cost.** One more read for each such command with an id. A script that passes an id fails if a job in its namespace has that number as its name.

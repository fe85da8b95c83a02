# N213: a suggested command omitted the namespace

**Found by** an independent tester of the scheduler (a model), as a lead from the code. For a job in the namespace `team`, the suggested
`tiller job promote web` failed. It would have promoted a job of that name in `default`.

**Cause.** The text had only the job's local name.

**Fix.** It has `-n` outside `default`, and so has the `tiller task list` that `job status` suggests.

**Test.** `JobProgressTest.promotionCommandSelectsTheNamespace` failed without the fix.

**Cost.** None.

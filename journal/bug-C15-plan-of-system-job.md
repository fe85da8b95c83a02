# C15: `job plan` hid that a system job fits nowhere

**Found by.** An independent tester of the clients (a model).

**Symptom.** The plan had `blocked_count: 0`, and `job run` then exited with 4.

**Cause.** The blocked tasks were computed from `count`, which a system job lacks.

**Fix.** The preview counts the eligible workers that get no task.

**Tests.** `StateViewsApiTest.planCountsTheWorkersOnWhichASystemJobDoesNotFit`.

# N126: a canary that had failed could be promoted

**Found by** an independent tester of the scheduler (a model), on real processes. A canary exited after `min_healthy`. `job run` called
it healthy and exited with 0, and its promotion took the service down.

**Cause.** The stored status `awaiting_promotion` never changes back, and the command and the API read nothing else.

**Fix.** Both look at the canaries' tasks. While one is not healthy, the API reports the rollout as `running`, and a promotion gets
409. The stored status stays, because it also keeps a scale-down or an outage from promoting the version.

**Test.** `CanaryTest.canaryThatHasFailedIsPromotedOnlyOnceItIsHealthyAgain` failed without the fix.

**Cost.** A promotion visits the job's slots. A service's canary on a worker that is down cannot be promoted until it is replaced.

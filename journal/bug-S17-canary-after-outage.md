# S17: an outage of all workers promoted a system canary

**Found by** an independent tester of the scheduler (a model). After all agents were paused, 4 of 4 workers started the unpromoted
version.

**Cause.** A system job without ready workers has no slots. That counted as success, and success set `promoted`. A failed rollout
took the same path.

**Fix.** Success now requires promotion, and a rollout that awaits promotion or has failed keeps its status while it has no slots.

**Test.** `CanaryTest.systemCanaryOutlastsAnOutageOfAllWorkers` and `failedSystemRolloutOutlastsAnOutageOfAllWorkers` failed
without the fix. The tester's reproduction on real processes now holds.

**Cost.** Scaling to 0 no longer clears a failed rollout.

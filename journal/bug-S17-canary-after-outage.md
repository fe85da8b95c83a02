# S17: an outage of all workers promoted a system canary

**Found by** an independent tester of the scheduler (a model). After all agents were paused, 4 of 4 workers started the unpromoted
version.

**Cause.** A system job without ready workers has no slots. That counted as success, and success set `promoted`. A failed rollout
took the same path.

**Fix.** Success now requires promotion, and a rollout that awaits promotion or has failed keeps its status while it has no slots.

**Incomplete attempt.** At first the canary's slot was deleted with the others, so the first worker to return became the canary. The
reproduction failed in one of two runs, since a second slot had run the version. A canary that awaits `job promote` now keeps its slot
while its worker is away; `systemCanaryStaysInItsSlotIfItsWorkerReturnsLast` failed without that.

**Test.** `CanaryTest.systemCanaryOutlastsAnOutageOfAllWorkers` and `failedSystemRolloutOutlastsAnOutageOfAllWorkers` failed
without the fix. The tester's reproduction on real processes now holds.

**Cost.** Scaling to 0 no longer clears a failed rollout. A job is `pending` while its canary's worker is away.

# N254: a service that becomes a system job does not restart every old task before the promotion

**Found by** an independent tester of the fixes (a model), on real processes. **Open**, with no attempt at a fix.

**Cause.** A system job's slot starts only on the worker whose id is its index. If that worker is absent, or the stable version
excludes it, a slot whose old task has ended stays empty until the promotion or a revert.

**Test.** `CanaryTest.formerServiceRestartsASlotWhoseIndexIsNoWorkersId` is expected to fail.

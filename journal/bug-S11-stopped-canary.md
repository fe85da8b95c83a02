# S11: stopping a canary gave a further slot the unpromoted version

**Found by** an independent tester of the scheduler (a model). After `task stop` of the canary, or a drain of its worker, two
slots ran the version.

**Cause.** A stopping task counted as a canary only if a rollout had stopped it.

**Fix.** A stopping task of the new revision counts too. The reverse mistake is also gone: every slot that an earlier rollout had
stopped used to get the unpromoted version, and now only as many do as canaries are missing.

**Test.** `CanaryTest.stoppedCanaryRemainsTheOnlyOne` and `slotsThatAnEarlierRolloutStoppedAreNotAllCanaries` failed without the
fix. The tester's reproduction on real processes now holds.

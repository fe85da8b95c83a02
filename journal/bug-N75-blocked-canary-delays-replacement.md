# N75: a blocked canary delayed a stable slot's replacement

**Found by** an independent tester of the scheduler's fixes (a model). The replacement waited 31 s beside idle workers.

**Cause.** The fix of S3 asks for workers for one version at a time, in periods of up to 32 s.

**Fix.** A new vacancy of the stable version ends the other version's period.

**Test.** `CanaryTest.blockedCanaryDelaysNoReplacementOfAStableTask` failed without the fix.

# N450: a version that had never had a task started as the fallback version

**Found by** an independent tester of the fixes (a model), on real processes. Version 1 had `count: 0` or was blocked, and version 2
had `canary: 1`. Version 1 then started for the first time. It took the capacity that version 2 needed, pinned volumes to a worker that
version 2 excludes, or preempted another service.

**Cause.** The fix of N282 chose a fallback version whether or not a slot had run it.

**Fix.** Such a version sets `Rollout.fallback_disabled`, as [a batch job's](bug-N361-former-batch-job-ignores-canary.md) does. The
slots outside the canaries stay empty until the promotion.

**Test.** `CanaryTest.versionThatHasNeverStartedGetsNoSlotBesideTheCanaries` failed without the fix.

**Cost.** If the canaries fail, the job has no other task, even if the earlier version would fit by then. A submission with canaries
and no stable version visits the slots once more, which was not measured.

# N622: a further canary that is placed, but never becomes healthy, has no deadline

**Closed in 0.4.0** by [explicit rollouts](explicit-rollouts.md): a rollout awaits promotion only while its canaries are healthy. The text below describes 0.3.0.

**Found by** an independent tester of the fixes (a model), as a gap in the fix of [N565](bug-N565-late-canary-has-no-deadline.md). **Open; no fix was tried, for lack of time.**

**Symptom.** A rollout awaited promotion with one canary, and a submission raised `canary` to 2. The second canary's init command never ended. Its slot stayed down, and the rollout did not fail.

**Cause.** The stored status stays `AWAITING_PROMOTION`, which has no deadline. N565's fix resumes the rollout only for an empty slot.

**Test.** `LateCanaryTest.rolloutFailsIfTheSecondCanaryNeverBecomesHealthy` is expected to fail.

**Cost.** None, because nothing was changed.

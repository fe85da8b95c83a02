# S13: setting auto_promote during a canary had no effect

**Found by** an independent tester of the scheduler (a model). The change was acknowledged, and the rollout stayed
`awaiting_promotion`. So did `canary: 0`.

**Cause.** `Rollouts` returned for that status before it read the policy.

**Fix.** It reads the policy first.

**Test.** `CanaryTest.changeOfThePolicyPromotesAWaitingCanary` failed without the fix. The tester's reproduction on real processes
now holds.

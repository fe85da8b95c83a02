# S6: an agent's restart promoted a system canary

**Found by** an independent tester of the scheduler (a model). While the agent of the only worker with the old version restarted,
the rollout succeeded.

**Cause.** A slot on a disconnected worker counted as unavailable from before the rollout, and success promoted.

**Fix.** Success requires promotion. From feature level 3 a system rollout also records the entry that began it, and a worker that
disconnects after that counts as unavailable until it is down.

**Test.** `CanaryTest.systemCanaryWaitsWhileTheOtherAgentsRestart` and
`SystemRolloutTest.rolloutWaitsForAnAgentThatRestartsDuringIt` failed without the fix. The tester's reproduction on real processes
now holds.

**Cost.** A disconnected worker uses one unit of `max_parallel`. One that is down is still skipped, and is updated when it
returns.

# N283: a version of which one task fitted succeeded, if it was submitted during a drain

**Found by** an independent tester of the fixes (a model), on real processes. After the drain, one of three tasks fitted, and the version
became stable, although all three old tasks would have fitted.

**Cause.** `Rollout.stable_blocked` describes the cluster at the submission, not at the end of the rollout.

**Fix.** A rollout passes a blocked slot only if its tasks fit wherever the stable version's do (`Fit.coversRequirements`). Then the
stable version would be blocked too.

**Test.** `RolloutProgressTest.versionThatFitsOnceFailsAlthoughItWasSubmittedDuringADrain` failed without the fix.

**Cost.** [N134](bug-N134-blocked-slot-reverts-healthy-version.md) returns for a healthy version with higher requirements: it fails at
`progress_deadline` if a slot fits with neither version. To tell the two cases apart, the planner would have to place the stable version
on a cluster without the job's tasks. That was not attempted.

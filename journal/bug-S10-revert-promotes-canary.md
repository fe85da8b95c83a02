# S10: a revert or a scale-down promoted a canary

**Found by** an independent tester of the scheduler (a model). Undoing a scaling, or scaling down to the canary and up again, gave
every slot the unpromoted version.

**Cause.** Every revert set `promoted`, and so did a rollout with no slot left to update.

**Fix.** From feature level 3 a job lists the revisions in its history that never passed their canaries, and a revert to one of
those, or to the current one, does not promote. A version needs no promotion only if its count was never above `canary`.
Submitting the stable version again needs none either; before, that left the bad canary running.

**Test.** `CanaryTest.revertOfAScalingDoesNotPromote`, `revertToAVersionThatWasNeverPromotedHasCanaries`,
`scalingDownAndUpDoesNotPromote` and `submissionOfTheStableVersionRemovesTheCanary` failed without the fix. The tester's
reproduction on real processes now holds.

**Cost.** Eight bytes in the job's record for each such revision.

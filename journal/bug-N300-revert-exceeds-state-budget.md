# N300: automatic reverts took the state beyond its budget

**Found by** an independent tester (a model), on real processes. A version with `count: 1` freed the charge for 25,000 tasks, and other jobs
took that room. The version failed, and its revert restored the count. Four such jobs held 45.6 MB of a budget of 16.8 MB.

**Cause.** `StateBudget` charged only the current `count`, and an automatic revert is not subject to admission.

**Fix.** While a rollout can be reverted, the job is charged for the most slots that the revert can restore. Limiting the revert instead
would have left the service with the failed version's count.

**Test.** `AutomaticRevertTest.stateBudgetKeepsRoomForTheRevertOfALowerCount` failed without the fix. The tester also suspected a count that a quota
has deferred, and a revert to a system job. `stateBudgetKeepsRoomForTheCountThatAQuotaHasDeferred` and `revertToASystemJobAddsNoChargeForItsSlots`
show that the fix covers both; each fails once its part of the charge is removed.

**Cost.** A lower `count` during a rollout frees no budget until the rollout ends. The revert's own version record is still added beyond the budget.

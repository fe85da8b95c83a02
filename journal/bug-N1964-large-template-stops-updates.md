# N1964: one oversized template stopped a task's JWT renewals and its other files

**Found by** an independent tester (a model), on real processes. A listed job grew until the file exceeded 1 MiB. The JWT expired, and a rotated secret in another file kept its old value.

**Cause.** An exceeded budget cleared all inputs.

**Fix.** Only the failed part is left out, and its bytes return to the budget. Its work stays charged, so at most four full files are discarded. JWTs need no budget.

**Cost.** The files that fit are now sent, up to the same 1 MiB. `InputBoundsTest.filesAndVariablesShareOneLimit` had required an empty message, which was this bug; it now requires that bound.

**Test.** `IdentityInputsTest.templateBeyondTheLimitLeavesTheJwtAndTheOtherFiles`.

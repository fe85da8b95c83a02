# N1952: an ordered, conditional PUT that kept digests always got 412

**Found by** an independent tester (a model), on real processes.

**Cause.** Such a write first submits an empty command that waits for its predecessor. That command got the request's `If-Match` too, for a job without a name.

**Fix.** Only the request's own command has the condition.

**Test.** `RegistryOutageApiTest.conditionOfAnOrderedChangeThatKeepsDigestsAppliesToItsJob`.

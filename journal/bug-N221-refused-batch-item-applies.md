# N221: a batch item that was refused applied later

**Found by.** An independent tester of the fixes (a model), before the release of 0.3.0.

**Symptom.** A hedge of `putJobs` reported an item as refused, because its registry lookup failed. The first attempt then applied the item, over the client's next write.

**Cause.** A batch answers 200 although an item failed, and that failure was not recorded under the item's key.

**Fix.** Every failed item of a batch with a key is recorded. If another attempt has applied it first, the request gets 503, and its repeat that result.

**Test.** `RegistryOutageApiTest.refusedItemIsNotAppliedByASlowerAttemptOfItsBatch`.

**Cost.** One command for each failed item. Such an item needs a new key to be tried again.

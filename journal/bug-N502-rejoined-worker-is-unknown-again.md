# N502: a worker that had rejoined counted as unknown again

**Found by** an independent tester of the fixes (a model), before the release. It came from the first fix of [N482](bug-N482-earlier-key-resolves-unknown-worker.md).

**Symptom.** After a forced recovery, an unknown worker rejoined under the name of an earlier member, and then shut down. `release-hold` was refused because it "is not a member".

**Cause.** The report counted as resolved only while the member was `ready`, because nothing else told the new key's renewal from the earlier key's.

**Fix.** That of N482: the resolution depends on the incarnation and the key that renewed, and not on the status.

**Test.** `EpochTest.rejoinedWorkerStaysKnownAfterItDisconnects` failed without the fix. The tester's reproduction passes.

**Cost.** None beyond that of N482. If the operator removes the rejoined worker during the hold, its report counts again, until one more `worker remove --force`.

# N502: a worker that has rejoined counts as unknown again

**Found by** an independent tester of the fixes (a model). **Open; no fix was attempted.** It comes from the fix of N482.

**Symptom.** After a forced recovery, an unknown worker rejoined under the name of an earlier member, and then shut down. `release-hold` was refused because it "is not a member".

**Cause.** The report counts as resolved only while the member is `ready`; nothing records the resolution.

**Test.** `EpochTest.rejoinedWorkerStaysKnownAfterItDisconnects` is expected to fail.

**Cost.** None, because nothing was fixed.

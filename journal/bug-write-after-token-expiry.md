# A write applied after its token had expired

**Found by.** An independent tester who checked recorded histories (a model).

**Symptom.** A write whose body ended 5 s after its token's expiry was applied.

**Cause.** The expiry was checked only with the headers, and the leader checks only that the token exists.

**Fix.** The server checks it again for each command that it submits.

**Tests.** `RequestLimitsTest.writeWhoseTokenExpiresBeforeItsBodyEndsIsRefused`.

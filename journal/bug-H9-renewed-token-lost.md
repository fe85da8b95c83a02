# H9, D10, O2: an expired token created again with its secret did not exist

**Found by.** Three independent testers (models), on 0.2.0.

**Symptom.** The creation got 200, and the token then got 401.

**Cause.** One transaction wrote the new token and deleted the expired one under the same hash, and deletions apply last.

**Fix.** The work for 0.3.0 already leaves that deletion out. All three testers' reproductions pass on real processes.

**Tests.** `TokenSecretReuseTest.secretOfAnExpiredTokenGivesAValidToken`.

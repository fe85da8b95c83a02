# H4, D11, I5, O3: a token created with another's secret deleted that one

**Found by.** Four independent testers (models), on 0.2.0.

**Symptom.** `POST /v1/tokens` with the secret of the only admin token and the role `read` gave 200, and left no admin token.

**Cause.** The leader compared only names, and the state stores tokens by the hash of their secret.

**Fix.** The work for 0.3.0 already answers 409. All four testers' reproductions pass on real processes.

**Tests.** `TokenSecretReuseTest.secretOfAValidTokenIsRefused`.

# H8: `audit --job` also listed a secret of that name

**Found by.** An independent tester who checked recorded histories (a model).

**Symptom.** `audit --job db` showed `put_secret`.

**Cause.** The filter compared only the subject.

**Fix.** It omits the actions on secrets.

**Tests.** `StateViewsApiTest.auditOfAJobOmitsTheSecretOfItsName`.

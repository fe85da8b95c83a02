# H5: the repeat of an applied `task stop` got 404

**Found by.** An independent tester who checked recorded histories (a model).

**Symptom.** The first request got `updated`. Its repeat on another server, 6 s into a wave, got 404 `refused`.

**Cause.** The server looked for the task before the key. The check of a token's `expires_at` and the reading of the secrets key also came first.

**Fix.** When one of these fails, the server looks for the key after a read barrier. The repeat of an exec whose task is gone has the outcome
`unknown`.

**Tests.** `RepeatedWriteApiTest.repeatedCreationOfAnExpiredTokenGetsItsFirstResult`. The tester's reproduction with `task stop` failed before, and
passes now.

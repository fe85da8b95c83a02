# N341: a valid token got 401 when one of its namespaces was deleted

**Found by.** An independent tester of the API and the clients (a model).

**Symptom.** `events -f` on namespace `b` exited with "the token is unknown, revoked or expired" when `a` was deleted.

**Cause.** A request requires its token's record to stay the same, because its scope is derived from it, and answered any difference with 401.

**Fix.** A token that is changed but valid gets 503, which clients repeat with the new scope.

**Test.** `NamespaceApiTest.readInProgressIsRetryableWhenItsTokenLosesAnotherNamespace`. The tester's reproduction passes.

**Cost.** The Java client avoids that server until its next readiness checks.

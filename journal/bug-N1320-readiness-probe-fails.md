# N1320: `/health/ready` answered 500 on a ready server (fixed, never released)

**Found by** an independent tester (a model), as `NullPointerException` in the logs of every server of a `tiller dev` cluster. The commands still worked.

**Cause.** A refactoring moved `checkClientIsWaiting` to `CommandSubmitter`, which only a write has. The readiness probe calls it too.

**Fix.** It is a method of `Exchange` again. `StateViewsApiTest.serverWithAnotherSecretsKeyIsNotReady` failed before.

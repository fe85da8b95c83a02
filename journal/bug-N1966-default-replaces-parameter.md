# N1966: a secret or an env file replaced a dispatch's parameter

**Found by** an independent tester (a model), on real processes. `DATABASE=staging` ran with `production`, while the API showed `staging`.

**Cause.** Parameters were stored in `env`, which the worker applies first.

**Fix.** A child omits each secret variable that a parameter names, and its parameters are marked, so that the supervisor applies them after the env files. Refusing such a job would not cover a file whose variables come from a secret.

**Limit.** Under a supervisor of 0.4.0 an env file still wins.

**Test.** `RealProcessTest.parameterReplacesTheDefaultOfASecretOrAnEnvFile`.

# D17: existing directories exposed secrets and volumes

**Found by** an independent tester of data and secrets (a model). Another user of the machine read a rendered secret, because `tasks` had
existed with mode 0755.

**Cause.** Mode 0700 was set only on creation.

**Fix.** Each start of the agent sets it on `run`, `tasks`, `cache` and `volumes`.

**Test.** `SandboxTest.existingDirectoriesBecomePrivate` failed without the fix. The tester's reproduction on real processes passes.

**Cost.** The worker's user must own these directories.

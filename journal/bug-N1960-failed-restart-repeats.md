# N1960: a failed template restart was repeated without a change

**Found by** an independent tester (a model), on real processes. With a JWT of 10 s it was repeated 15 times in a minute, and once after each restart of a server.

**Cause.** A server took any new digest of a task's inputs for a change, which includes a renewed JWT and its own first rendering.

**Fix.** Only inputs that restart a task count. At a first rendering the secrets' time of change is compared with that of the failed version.

**Limit.** A list of addresses has no such time. For a file with one, a new server still tries once more, since missing a change would leave the file stale for good.

**Tests.** `IdentityInputsTest.renewalOfAJwtIsNoChangeOfTheFilesThatRestartItsTask`, `StaleTasksTest.anotherServerRepeatsARevertedRestartOnlyIfTheSecretHasChangedSince`.

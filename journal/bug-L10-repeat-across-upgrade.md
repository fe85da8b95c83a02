# L10: a write that 0.1.0 had applied was `refused` when repeated after the upgrade

**Found by.** A review of the project's documented limits (by a model).

**Symptom.** On real processes, a PUT with a key got 200 from 0.1.0, and after the upgrade 400 with the outcome `refused`.

**Cause.** 0.1.0 recorded a hash of the command, and later versions one of the request. The command cannot be rebuilt in general, because a batch's
items are numbered differently.

**Fix.** The upgrade records its sequence. Until the records from before it are dropped, a key with another hash gets the outcome `unknown`, as the
same run then showed.

**Tests.** `DataDirectoryFixtureTest.dataDirectoryOpensAndAcceptsWrites`.

**Cost.** For about ten minutes after that upgrade, a key that really is reused gets `unknown` too.

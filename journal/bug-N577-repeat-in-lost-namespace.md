# N577: the repeat of an applied write was refused once its token had lost the namespace

**Found by** an independent tester (a model), by reading the fix of [N390](bug-N390-repeat-fails-validation.md). A test with real servers in one process showed it.

**Symptom.** A write with `?namespace=` applied, and the namespace was then deleted. Its repeat got 403 with the outcome `refused`, which a client behind a load balancer takes for the outcome of the write.

**Cause.** The server checks that parameter before any handler looks up the key.

**Fix.** That 403 has the outcome `unknown`, and says why, if the key has succeeded. The server's own state suffices, because every write in a namespace precedes its deletion in the log.

**Test.** `RepeatedWriteApiTest.repeatInANamespaceThatTheTokenHasLostIsNotReportedAsRefused` failed without the fix.

**Cost.** None measured: only a refused request does the lookup. The repeat does not get the first result, since the token may no longer see the namespace.

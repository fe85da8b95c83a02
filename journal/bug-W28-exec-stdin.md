# W28: an exec command could not open `/dev/stdin`

**Found by** an independent tester of the workers (a model). `cat /dev/stdin` got "Permission denied" on a root worker.

**Cause.** The pipe belonged to root, with mode 0600.

**Fix.** It is readable by all, as the output pipes are writable. Only the command's own descriptors lead to it.

**Test.** `TaskFeaturesTest.execCommandCanOpenItsStandardInputByName` failed without the fix. The tester's reproduction on real processes
passes.

**Cost.** None.

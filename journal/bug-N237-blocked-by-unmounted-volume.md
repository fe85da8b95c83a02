# N237: a version stayed blocked for a volume that it does not mount

**Found by** an independent tester of the fixes to volumes (a model). One version was rightly blocked for a missing named volume. The next did not mount it, and stayed blocked, with the advice to delete all the slot's data.

**Cause.** The worker decided whether the directory was complete, by the latest launch, and a blocked slot gets no launch.

**Fix.** The worker reports the missing names, and the servers compare them with the versions that the slot may start.

**Test.** `VolumeIdentityTest.versionThatDoesNotMountTheMissingVolumeStarts`; it needs the new field, so it was not run without the fix. The tester's reproduction on real processes passes.

**Cost.** While a rollout awaits promotion or has failed, the stable version's volumes count too.

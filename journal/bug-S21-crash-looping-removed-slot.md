# S21: a healthy job stayed crash_looping

**Found by** an independent tester of the scheduler (a model). A slot with a volume failed three times and was scaled away. Later
deploys exited with 1.

**Cause.** The slot's record stayed for its volume, with its failures.

**Fix.** Such a record keeps only the volume. That was already so when this report was examined, also after a purge.

**Test.** `VolumeIdentityTest.slotThatIsKeptForItsVolumeForgetsItsFailures`, which was not run without the fix again. The tester's
reproduction on real processes now holds.

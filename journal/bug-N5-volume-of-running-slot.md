# N5: after a restore, a volume did not return to a slot that ran without one

**Found by** an independent tester of the operator's tools (a model). The job had gained its volume after the backup. When it was submitted again, it started empty.

**Cause.** A forgotten volume was refused by any slot with a task, also one without a volume.

**Fix.** Such a slot takes the volume. Its task keeps running, and the next version that mounts volumes is placed on the volume's worker.

**Test.** `VolumeIdentityTest.forgottenVolumeReturnsToASlotThatRunsWithoutOne`; its case for a service failed without the fix.

**Cost.** None.

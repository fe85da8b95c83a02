# N1641: a restart in place ran on a new, empty volume

**Found by** an independent tester (a model), on real processes.

**How it showed.** The file system of `volumes/` was unmounted, and the service exited while its worker was cut off. It ran again on an empty directory, and was healthy.

**Cause.** Only the agent checked the volume's manifest, and it takes no part in a restart in place. The supervisor created whatever was missing.

**Fix.** The supervisor makes the same check before each run, with the same code, so `VolumeDirectory` has moved to its package. It never creates a slot's directory, and creates a named volume only
in a task's first run, if the manifest lacks the name. That also covers a volume that disappears during a download.

**Test.** `RestartInPlaceTest.restartDoesNotCreateAMissingVolumeAgain` failed without the fix, for the slot's directory and for a named volume. The tester's script passes.

**Cost.** One more read of the manifest at each start.

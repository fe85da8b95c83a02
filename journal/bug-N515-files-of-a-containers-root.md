# N515: the revert of a version that ran as a container's root failed

**Found by** an independent tester of the workers (a model). The stable version got "Permission denied" for the files that the failed one had written.

**Cause.** Only the files of the volume's owner passed to a new user, and a container's root leaves the volume to its previous owner.

**Fix.** When a container's root is followed by another user, its files pass on too.

**Test.** `ContainerVolumeTest.filesOfAContainersRootPassToTheUserThatStillOwnsTheVolume` failed without the fix. The tester's reproduction on real processes passes.

**Cost.** Two more runs of `chown` over the volume at such a change; not measured.

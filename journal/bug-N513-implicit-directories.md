# N513: a container's root could not write in a directory for which no layer has an entry

**Found by** an independent tester of the workers (a model). `touch` in it got "Permission denied".

**Cause.** umoci creates such a directory as the machine's root, whom a container's user namespace does not map.

**Fix.** After the unpacking, such directories pass to the container's root, with mode 0755.

**Test.** `ContainerVolumeTest.directoryWithoutAnEntryInAnyLayerBelongsToTheContainersRoot` failed without the fix. The tester's reproduction on real processes passes.

**Cost.** One walk of the image for each pull, on a worker that runs as root; not measured.

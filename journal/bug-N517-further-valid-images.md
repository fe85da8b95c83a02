# N517: further valid images fail to start

**Found by** an independent tester of the workers (a model), with images that differed in one setting each.

**Cause.** An entrypoint of one empty string and a relative working directory were passed to runc as they were.

**Fix.** The empty entrypoint is dropped, and the working directory is resolved against `/`.

**Open**, for lack of time. A job's `user` is not found if `/etc/passwd` is an absolute link, which is resolved on the machine, and it does not get its groups from `/etc/group`.
A pull fails if the image's own user is not in its `/etc/passwd`, although the job overrides it. `ContainerVolumeTest` has a test for each of the three, which is expected to fail.

**Test.** `ContainerVolumeTest.imageWithAnEmptyEntrypointAndARelativeWorkingDirectoryStarts` failed without the fix.

**Cost.** None measured; only the configuration for runc changes.

# N517: further valid images fail to start

**Found by** an independent tester of the workers (a model), with images that differed in one setting each.

**Cause.** An entrypoint of one empty string and a relative working directory were passed to runc as they were.

**Fix.** The empty entrypoint is dropped, and the working directory is resolved against `/`.

**Three more, fixed in 0.4.0.** A job's `user` was not found if `/etc/passwd` was an absolute link, and did not get its groups from `/etc/group`. A pull failed if the image's own user was not in
its `/etc/passwd`, although the job overrode it. The cause was that two programs resolved users: umoci the image's, during the pull, and the supervisor the job's, through the machine's links.
`ImageUser` now resolves whichever applies at the task's start, and follows links within the image. The pull no longer runs `umoci raw runtime-config`, whose other fields only repeated the image's configuration.
`openat2` with `RESOLVE_IN_ROOT` would follow the links too, but needs Linux 5.6 and a native call, and no task can change the cached image during the lookup.
`ContainerVolumeTest` has a test for each of the three, which failed before.

**Test.** `ContainerVolumeTest.imageWithAnEmptyEntrypointAndARelativeWorkingDirectoryStarts` failed without the fix.

**Cost.** None measured; only the configuration for runc changes.

# D22: a volume below `/task` hid the job's files

**Found by** an independent tester of data and secrets (a model). A job with a volume at `/task/conf` and a file `conf/password` was
accepted, and had no such file.

**Cause.** The paths were compared as text, and artifacts were unpacked without absolute volumes.

**Fix.** In a job with a container, `/task/conf` counts as `conf`. A conflict with a file is refused by servers and workers, and artifacts
are unpacked into the volume.

**Failed attempts.** The first version hid those artifacts from a main command without an image. Such a command now has the volume at both paths.

**Test.** `JobPathsTest.volumeInTheTaskDirectoryOfAContainerHidesNoFile` and
`SandboxTest.volumeInTheTaskDirectoryGetsArtifactsAndHidesNoFile` failed without the fix. The tester's reproduction on real processes
passes.

**Cost.** A stored job with such a conflict no longer starts.

# D13: a host volume showed hidden paths

**Found by** an independent tester of data and secrets (a model). A job read a `--hide-path` and the registry credentials.

**Cause.** A path was hidden only under its name on the machine, and never in a container.

**Fix.** Every hidden path below a volume's source, and the data directory, is covered below the volume's mount point too. A volume that is
itself a hidden path stays visible, as does what a non-root worker hides only because it owns it. A host volume or exposed path that has
gained a symbolic link since the agent's start is refused, because a task with an enclosing volume can have made the link. That check
precedes the mount, so it leaves a race.

**Test.** `SandboxTest.hostVolumeShowsNoHiddenPath` and `hostVolumeThatBecameALinkIsNotMounted` failed without the fix. The tester's
reproduction on real processes passes.

**Cost.** One more mount for each such path. In a writable volume its ancestors are mount points too, so that a task cannot rename them
(`taskCannotRenameTheParentOfAHiddenPathInAVolume`).

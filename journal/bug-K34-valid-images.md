# K34: several valid images failed

**Found by** an independent check of release 0.2.0 (a model). It listed seven cases.

**Cause.** A file capability was outside the bounding set. umoci cannot read zstd. Only 65,536 ids were mapped. A resolver on the worker's
loopback was unreachable from a task's own network. A volume kept its first user. Nothing read `architecture` or `StopSignal`.

**Fix.** The bounding set is Docker's. skopeo converts layers to gzip. Larger ids are mapped above 2^31. A resolver at 127.0.0.1 is named by
the gateway's address. When the main command's user changes, the files of the volume's owner pass to it. An image of another architecture
fails to start.

`StopSignal` came later, since servers store SIGTERM for an omitted `stop_signal`. A flag of the job now says that it was omitted. The flag lies outside the
task's template, so the first submission after the upgrade makes a version but replaces no task. A job with its own `command` keeps SIGTERM: the image's
signal is meant for another program, and scripts rely on the documented default.

**Test.** `ContainerTest.validImageRuns`, `volumeFollowsAChangeOfTheUserButKeepsTheTasksOwnChanges` and
`imageOfAnotherArchitectureFailsToStart` failed without the fix. `TaskNetworkTest` covers the resolver.
`ContainerTest.stopSignalComesFromTheImage` had been expected to fail; it now runs the image's own command, with and without the flag.

**Cost.** A change of the user walks the whole volume. An image of another architecture is refused even where an emulator could run it.
The definition of a job with the flag has no `stop_signal`.

# N117: a seeded volume never started again once the container had given it to another user

**Found by** an independent tester of workers and volumes (a model). A container's root ran `chown -R app data; chmod 700 data`, as PostgreSQL's image does. Every later task failed to start.

**Cause.** The unpacking ran with the id of the container's root on the machine, but without that root's capabilities.

**Fix.** It runs in a user namespace with the containers' mappings, with `CAP_DAC_OVERRIDE` and `CAP_FOWNER` alone. Those cover no file of an unmapped user.

| Rejected without building | Reason |
|---|---|
| Unpack as the volume's owner | Fails for the task's directory, for two volumes with different owners, and if only a subdirectory was given away |
| The same capabilities without a namespace | They would cover every file of the machine |

**Test.** `ContainerVolumeTest.artifactIsUpdatedInAVolumeThatTheContainerHasGivenAway` failed without the fix. The tester's reproduction on real processes passes. It also checks that the umask still applies, which tar ignores for a root by default.
`unpackingForAContainerCannotWriteToADirectoryOfTheMachinesRoot` bounds the new rights.

**Cost.** A few more processes for each unpacking.

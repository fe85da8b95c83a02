# N94: `--trust-disk` accepted a directory that had lost its last segments

**Found by.** An independent tester of the fixes (a model), before the release of 0.3.0.

**How it showed.** A server's newest segment with entries was deleted, and its machine rebooted. `tiller cluster recover --trust-disk`
succeeded, and an acknowledged job got 404.

**Cause.** Only the high-water mark knew where the log ends, and a reboot removes it. [N33](bug-N33-trusted-disk-without-entries.md)
covered only the loss of all entries.

**Fix.** The metadata names the last segment that holds entries. It is written after a segment's first batch, before that is
acknowledged, and lowered before a segment is deleted. A directory without that or a later non-empty segment is damaged, so the
command refuses it, and a sole voter no longer serves it.

**Test.** `RecoveryCommandsTest.trustDiskRefusesADirectoryThatLostItsLastSegment`. On real processes the job got 404 before the fix. After it
the command exited with 1, and the job survived.

**Cost.** One write of the metadata, with two syncs, for each 4 MiB of log, on the path of an append. Its effect on the benchmarks was not
measured. A directory of 0.2.0 is covered from its first append.

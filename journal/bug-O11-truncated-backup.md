# O11: `cluster backup` reported a truncated file as written

**Found by.** An independent tester of the operator's tools (a model), on version 0.2.0.

**How it showed.** A server got SIGTERM during a backup through nginx. The command wrote 9.8 of 34 MB and exited with 0; `restore`
could not read the file.

**Cause.** The command wrote the response's body unchecked.

**Fix.** It first verifies every checksum and the end marker. It does not build the state, which would take a server's memory on
the operator's machine.

**Test.** `BackupCommandTest`.

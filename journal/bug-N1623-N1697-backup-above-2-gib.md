# N1623 = N1697: no backup of a state above 2 GiB

**Found by** two models, which tested storage and the operator's tools on real processes.

**Symptom.** `cluster backup` downloaded the state repeatedly, and failed after 75 s. With a small heap it failed far earlier.

**Cause.** The client, the verifier and the file writer each took one array. The request's timeout also covered the whole transfer, and a restore read all content into its heap.

**Fix.** `Api.streamBackup` ends with the response's headers, so the client's retries and failover apply as to any read. The body is a stream with backpressure, whose timeout applies to
each stall. The command writes a temporary file, verifies that file, syncs it and renames it; it repeats a broken download three times. `--keep` deletes the temporary files
of killed commands after an hour. A restore reads the jobs' contents from the backup file while it writes each server's snapshot.

**Cost.** A restore still holds the other records, such as slots and secrets, in its heap. Verification takes about 32 bytes for each job.

**Test.** `BackupCommandTest.backupAndRestoreHandleAStateThatExceedsTheirHeap` copies and restores 80 MB with a heap of 64 MiB. It failed before the fix.
Both original cases, with 2.1 GiB, now pass.

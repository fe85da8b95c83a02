# N1700: two overlapping `cluster backup --keep 1` commands deleted every backup

**Found by** a model that tested the operator's tools on real processes.

**Symptom.** Both commands reported success, and the directory was empty.

**Cause.** Each treated its own file as the newest, and deleted the other's.

**Fix.** Every command ranks all files by name, and deletes only those beyond the newest COUNT, except its own. So no command deletes one of the newest COUNT.
A lock was rejected, because the directory may be on shared storage with unreliable locks.

**Cost.** The directory can hold one file more than COUNT, after the clock has stepped back or an earlier download has finished last.

**Test.** `BackupDirectoryTest.overlappingCommandsKeepTheNewestBackups` failed before the fix. The original case now passes.

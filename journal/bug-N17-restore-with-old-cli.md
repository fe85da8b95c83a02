# N17: the CLI of 0.2.0 restored a backup of 0.3.0, and later volumes did not return

**Found by** an independent tester of the operator's tools (a model). The job started empty, although its worker reported the directory.

**Cause.** Backups kept format version 2, so the old `cluster restore` accepted them. It records no forgotten volume ids.

**Fix.** A backup of a state at feature level 3 has format version 4, with the layout of version 2. The old CLI refuses it, and names the version.

**Test.** `BackupFormatTest`, which failed without the fix.

**Cost.** Only the new CLI restores a new backup.

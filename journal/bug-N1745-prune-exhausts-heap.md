# N1745: `apply --prune` ended every server with `OutOfMemoryError` (also N1732)

**Found by** two testers (models), on real processes. 2,400 jobs shared a file of 240 kB, and used 6 of 102 MiB. Their prune raised the charge to over 400%, and continued after each restart.

**Cause.** The undo set held an unpacked copy of each job. The check counted 0 bytes for a prune, and the write of the undo set passed no admission.

**Fix.** The undo set holds packed specs, and each chunk once. `UndoLog` computes its additions for the check and for the leader, so both count the same bytes. If the budget has no room when the leader reaches a job, it rolls that job's command back, and the release halts. See [the design](release-records.md).

**Cost.** A new record type, of feature level 5. Distinct content is stored a second time until the next apply that changes a job, also after a revert. A prune can be refused at a full budget, where `job stop` still works.

**Test.** The three tests of `ReleaseBudgetTest` failed without the fix. Both reproductions on real processes pass, and the charge reaches 10%.

# K1: a power loss soon after installation lost every write

**Found by.** An independent check of version 0.2.0 on real processes (a model).

**How it showed.** The servers' directories were copied without a sync. After a power loss, every founding snapshot had 0 bytes.

**Cause.** A server synced only the files that it wrote itself.

**Fix.** It syncs all its files at each start; see [the options](copied-files-and-full-disks.md). The reproduction on real
processes holds.

**Test.** `DiskFaultTest.directoriesThatWereCopiedWithoutASyncSurviveAPowerLoss`, and `FileSyncTest`.

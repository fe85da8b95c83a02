# N112: a stop during the restoration of a missing file left it truncated

**Found by** an independent tester of workers and volumes (a model). Every later task ran with 24 MB of a file of 419 MB.

**Cause.** The fix of [D12](bug-D12-truncated-artifact.md) listed incomplete files only for an artifact without a record.

**Fix.** An artifact with missing files is unpacked like a new one: with that list, a sync, and a new record.

**Test.** `TaskFeaturesTest.interruptedRestorationLeavesNoTruncatedFile` failed without the fix. The tester's reproduction on real processes passes.

**Cost.** Each start looks up the artifact's files. One that finds some missing also compares the others with the archive, and syncs the file system.

# N112: a stop during the restoration of a missing file left it truncated

**Found by** an independent tester of workers and volumes (a model). Every later task ran with 24 MB of a file of 419 MB.

**Cause.** The fix of [D12](bug-D12-truncated-artifact.md) listed incomplete files only for an artifact without a record.

**Fix.** Missing files get that list too.

**Failed attempt.** I first unpacked such an artifact like a new one, with a new record. That caused [N238, N239 and N240](bug-N238-restoration-forgets-changes.md).

**Test.** `TaskFeaturesTest.interruptedRestorationLeavesNoTruncatedFile` failed without the fix. The tester's reproduction on real processes passes.

**Cost.** Each start looks up the artifact's files. One that finds some missing syncs the file system.

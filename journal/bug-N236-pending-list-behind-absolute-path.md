# N236: N111 again, for a volume with an absolute path

**Found by** an independent tester of the fixes to volumes (a model). The reverted version mounted the volume at `/data`, and a later artifact deleted the file that it wrote.

**Cause.** The unpacking step saw no such volume, so the list of [N111](bug-N111-stale-pending-list.md) survived the task. I had written that down as a limit.

**Fix.** The step sees such a volume, at a path of its own, if it has records.

**Test.** `TaskFeaturesTest.versionWithAnAbsolutePathKeepsItsFilesAfterAFailedUnpacking` failed without the fix. The tester's reproduction on real processes passes.

**Cost.** None.

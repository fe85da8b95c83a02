# N52: a file was omitted where the old artifact had a directory

**Found by** an independent tester of the fixes to sandboxes (a model). The new version ran without its file and its link.

**Cause.** The emptied directory stayed, so tar skipped the member.

**Fix.** Empty directories at the path of a new file are deleted. One that holds a task's files stays.

**Test.** `TaskFeaturesTest.changedArtifactReplacesADirectoryWithAFileOrALink` failed without the fix. The tester's reproduction on real
processes passes.

**Cost.** None.

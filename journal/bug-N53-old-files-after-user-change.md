# N53: an old artifact's files stayed after a change of user

**Found by** an independent tester of the fixes to sandboxes (a model). The volume held two versions of a library.

**Cause.** The `chown` of K34's fix sets each ctime, which counted as a task's change.

**Fix.** If the record's own ctime has changed, the mtime decides, and the files move to `.tiller-artifacts/replaced`.

**Test.** `TaskFeaturesTest.oldFilesOfAnArtifactAreRemovedAfterAChangeOfTheUser` failed without the fix. The tester's reproduction on real
processes passes.

**Cost.** After a change of owner or a copy, a file of the old artifact that a task replaced with an older one moves there too.

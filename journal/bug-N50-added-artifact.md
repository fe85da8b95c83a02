# N50: an added artifact replaced a task's data

**Found by** an independent tester of the fixes to sandboxes (a model). One version updated an archive and added a seed with the same
`path`.

**Cause.** Every new artifact counted as the successor of an old one with its path, and so replaced any file.

**Fix.** An artifact replaces only files that an old artifact contained.

**Failed attempts.** I first let the only new artifact at a path replace any file. That still lost data when one version removed an artifact
and a later one added another.
Looking only at the previous version failed an existing test: a revert did not restore a file that the task had edited.

**Test.** `TaskFeaturesTest.artifactThatIsAddedBesideAChangedOneKeepsTheTasksData` and
`artifactThatIsAddedAfterARemovedOneKeepsTheTasksData` failed without the fix. The tester's reproduction on real processes passes.

**Cost.** A file that a task has created also stays if a changed artifact newly contains its name, as in 0.2.0.

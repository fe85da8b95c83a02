# N110: an added artifact deleted the files of one that was removed earlier

**Found by** an independent tester of workers and volumes (a model). One version seeded a volume, the next dropped the seed, and a third added a plugin with the same `path`.
Every seeded file that the task had not changed was deleted, without a backup.

**Cause.** A version without the artifact left its record in place, so the plugin counted as its successor. [N50](bug-N50-added-artifact.md) had covered only the files that a task had changed.

**Fix.** The unpacking step also runs for a task without artifacts, if a volume has the job's records, and forgets those records.

**Failed attempt.** I first kept them as retired, so that a later artifact could replace the unchanged files that both contain. That lost data: [N235](bug-N235-failed-version-deletes-seed.md).

**Test.** `TaskFeaturesTest.filesOfARemovedArtifactOutlastAnArtifactThatIsAddedLater` failed without the fix. The tester's reproduction on real processes passes.

**Cost.** Each start with such a volume runs one more sandbox and one sync. An artifact that one version removes and a later one adds again replaces none of its earlier files.

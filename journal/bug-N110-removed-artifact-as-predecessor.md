# N110: an added artifact deleted the files of one that was removed earlier

**Found by** an independent tester of workers and volumes (a model). One version seeded a volume, the next dropped the seed, and a third added a plugin with the same `path`.
Every seeded file that the task had not changed was deleted, without a backup.

**Cause.** A version without the artifact left its record in place, so the plugin counted as its successor. [N50](bug-N50-added-artifact.md) had covered only the files that a task had changed.

**Fix.** The unpacking step also runs for a task without artifacts, if a volume has the job's records, and marks those records as retired. A later artifact replaces only the unchanged files that both contain.

**Failed attempts.** The first version deleted those files, which a failure then lost: [N235](bug-N235-failed-version-deletes-seed.md). The second forgot the records, and ran old code: [N265](bug-N265-reverted-release-stays.md).

**Test.** `TaskFeaturesTest.filesOfARemovedArtifactOutlastAnArtifactThatIsAddedLater` failed without the fix. The tester's reproduction on real processes passes.

**Cost.** Each start with such a volume runs one more sandbox and one sync.

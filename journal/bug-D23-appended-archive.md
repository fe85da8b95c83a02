# D23: an appended archive gave its superseded member

**Found by** an independent tester of data and secrets (a model). After `tar --append`, the task had the old content.

**Cause.** `--skip-old-files` also skips a file that the same archive has just created.

**Fix.** Repeated members whose file did not exist before are extracted again. A relative is fixed too: a plain artifact whose `path` is a
directory was silently omitted, and now fails the start.

**Test.** `TaskFeaturesTest.lastMemberOfAnArchiveReplacesAnEarlierOneButNoOtherFile` and `plainArtifactIsNotOmittedForADirectory` failed
without the fix. The tester's reproduction on real processes passes.

**Cost.** Each archive is read once more, to list it.

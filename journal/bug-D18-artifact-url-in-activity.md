# D18: a read token saw the end of an artifact's URL

**Found by.** An independent tester of data and secrets (a model), on 0.2.0.

**Symptom.** The event "downloading artifact KEY" showed the last segment of a URL that the definition redacts.

**Cause.** A task's activity was not filtered.

**Fix.** The work for 0.3.0 already treats it as [text from a task](task-text.md). The tester's reproduction passes on real processes.

**Tests.** `TaskEntryTest.nameOfADownloadedArtifactIsRedacted`, added after the fix.

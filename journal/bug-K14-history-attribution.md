# K14: a job's history credited one token's changes to another

**Found by.** A review of 0.2.0 on real processes (by a model).

**Symptom.** Two tokens deployed and scaled in turn until a version left the history. Its changed lines then appeared under the other token.

**Cause.** A difference was taken from the previous retained version.

**Fix.** The history marks the gap with `deleted_version_count`; see [job-versions.md](job-versions.md#the-history-credited-the-wrong-token).

**Tests.** `ConditionalWriteApiTest.historyMarksChangesThatSpanDeletedVersions`.

# K13: a purged job's `If-Match` overwrote its successor

**Found by.** A review of 0.2.0 on real processes (by a model).

**Symptom.** A write with the old entity tag applied to a new job of the same name.

**Cause.** The tag was the version, which starts at 1 again.

**Fix.** The tag includes the run id; see [job-versions.md](job-versions.md#an-entity-tag-matched-a-jobs-successor). The reproduction passes on real
processes.

**Tests.** `ConditionalWriteApiTest.entityTagOfAPurgedJobDoesNotMatchItsSuccessor`.

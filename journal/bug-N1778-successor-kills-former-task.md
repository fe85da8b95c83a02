# N1778: a new namespace killed a stopping task of the deleted one of its name

**Found by** a model, on real processes, with `job stop --force` for a job that the new namespace never had.

**Cause.** A forced stop is a flag of the job's record, and a purged job keeps its record while a task is live.

**Fix.** A forced stop ignores a former namespace's job. Until its last task has ended, a submission of that name gets 409: the new job would share the record, and wait for the slot anyway.
Refusing the deletion or the new namespace would be simpler, but breaks a script that purges, deletes and creates in sequence.

**Limit.** The stopping task still counts towards the new namespace's quota.

**Test.** `NamespaceTest.successorCannotForceTheStopOfAFormerJob`.

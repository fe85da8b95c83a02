# D9: a read token saw a failed check's detail

**Found by.** An independent tester of data and secrets (a model), on 0.2.0.

**Symptom.** After `job stop`, a task that had failed its health check showed the check's output, with a password, to a read token.

**Cause.** The detail was redacted by the stop reason, which the stop had replaced.

**Fix.** The work for 0.3.0 already redacts every [text from a task](task-text.md) that is not known to be public. The tester's reproduction passes on
real processes.

**Tests.** `TaskEntryTest.detailOfAFailedCheckIsRedactedWhateverTheStopReason`, added after the fix.

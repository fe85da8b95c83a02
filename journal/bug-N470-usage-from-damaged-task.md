# N470: a damaged task gave a wrong usage of its worker

**Found by.** An independent tester of the fixes (a model), before the release of 0.3.0.

**Symptom.** After a bit of a task's `cpu_millis` had flipped, `/v1/workers` gave 17025 for 21121, although the stored usage was right.

**Cause.** The fix of [L6](bug-L6-unverified-records.md) preferred the sum of the worker's tasks to the stored usage, and did not verify those.

**Fix.** If the two differ, the read verifies the jobs of the worker's tasks, and then sums their slots or gets 503.

**Test.** `DamagedRecordApiTest.usageIsNotRecomputedFromADamagedTask`.

**Cost.** While a usage is stale, a read hashes those jobs.

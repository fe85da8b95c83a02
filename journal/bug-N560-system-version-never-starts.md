# N560: a service that became a larger system job never started the new version

**Found by** an independent tester of the fixes (a model), as a lead on real processes.

**Symptom.** A service with three tasks on each of two workers became a system job with `canary: 0` that needs a whole worker. No new task started, and the version was reverted.

**Cause** (by reading). A pass stopped one blocking task, and only if it wrote nothing else. The pass after that task's end deleted its slot, and no further pass followed.
The limit of `max_parallel` also held up the stops of slots that the system job does not have.

**Fix.** All blocking tasks of one worker stop together, and the job gets another pass each second while a slot may be blocked. After the promotion, only the system job's own slots count against the limit.

**Test.** `CanaryCapacityTest.systemVersionThatNeedsWholeWorkersReplacesTheService` failed without the fix. On real processes, the tester's case now succeeds in 3 s.

**Cost.** Without canaries, a bad version that needs a whole worker stops all old tasks there until the revert. A rollout still fails if every waiting worker holds more old tasks
of the system job's own slots than the limit allows: once in the 1,500 random changes of [N501](bug-N501-oversized-system-canary.md).

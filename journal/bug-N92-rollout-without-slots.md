# N92: `job run` exited with 0 for an unhealthy service that was scaled to 0

**Found by** an independent tester of the fixes (a model).

**Cause.** Since the fix of [C6](bug-C6-superseded-rollout.md) the command follows a scaling, and a rollout without slots has the
status `succeeded`. [N60](bug-N60-wait-after-scale-to-zero.md) had covered only `--wait` for batch jobs.

**Fix.** The command fails if the job has had slots or was scaled while it waited, has none now, and its version has not become the
stable one. That also covers a system job whose workers are removed. A command that asks for 0 slots itself still succeeds.

**Test.** Two cases of `MockApiTest.rolloutThatLosesAllSlotsSucceedsOnlyIfItsVersionIsStable` failed without the fix.

**Cost.** None.

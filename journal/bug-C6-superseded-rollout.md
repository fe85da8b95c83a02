# C6: `job run` exited with 1 for a rollout that succeeded

**Found by** an independent tester of the clients (a model).

**Cause.** Every later version counted as superseding the change, also a scaling or a restart.

**Fix.** `JobWatcher` follows versions that change at most the count, and accepts a version that has become the stable one. That caused [N60](bug-N60-wait-after-scale-to-zero.md).

**Test.** `MockApiTest.rolloutIsSupersededOnlyByAnotherDefinition`. The tester's reproduction on real processes passes.

**Cost.** A read of the history when the version changes.

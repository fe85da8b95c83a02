# N1648: a failing `nvidia-smi` stopped healthy GPU tasks at an agent's restart

**Found by** an independent tester (a model), on real processes.

**How it showed.** After an upgrade of the driver and a restart of the agent, a batch task with a constraint on `device.gpu.model` was stopped as `worker_ineligible`.

**Cause.** A failed detection counted as a machine without GPUs. A failed lookup of an `--allow-user` dropped its capability in the same way.

**Fix.** Both use the cache of [N1645](bug-N1645-agent-restart-beside-hung-volume.md).

**Limit.** An agent of 0.4.0 leaves no result, so the restart that upgrades it is not covered.

**Test.** `FailedDetectionTest.attributesOutlastFailedLookupsWhileTheSupervisorRuns` failed without the fix. The tester's script passes.

**Cost.** Such a worker keeps getting new GPU tasks, which may fail. A deleted user stays a capability until the supervisor ends.

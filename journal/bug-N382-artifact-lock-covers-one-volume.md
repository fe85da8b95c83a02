# N382: the lock of a job's artifacts covered only its first volume

**Found by** an independent tester of the fixes to volumes (a model), by reading.

**Cause.** A task locked the records of its first volume that had any. Another task of the job, whose first volume differed, could run beside it, take an unpacking
into a shared host volume for an interrupted one, and delete its files.

**Fix.** A task with a writable host volume first locks one file for its job, in the worker's `run/`. Locks on each volume could deadlock between versions that
list them in another order.

**Test.** `TaskFeaturesTest.taskWithoutArtifactsWaitsForAnUnpackingIntoASecondVolume` failed without the fix. It runs a real agent and supervisor.

**Cost.** An empty file for each such job, which is never deleted. The job's tasks on one worker unpack one at a time. Between workers that share a network file
system, the lock still covers only the first volume.

# N382: the lock of a job's artifacts covered only its first volume

**Found by** an independent tester of the fixes to volumes (a model), by reading.

**Cause.** A task locked the records of its first volume that had any. Another task of the job, whose first volume differed, could run beside it, take an unpacking
into a shared host volume for an interrupted one, and delete its files.

**Fix.** A task with a writable host volume first locks one file for its job, in the worker's `run/`. Locks on each volume could deadlock between versions that
list them in another order.

**Second fix.** Workers that share a volume do not share that file. A task now also locks the records of every volume, in the order of their names (see [N387](bug-N387-shared-volume-lock-order.md)).
It locks a file in them, because the kernel's NFS client has no `flock` operation for directories, whose locks stay on one machine. No test ran on NFS.

**Test.** `TaskFeaturesTest.taskWithoutArtifactsWaitsForAnUnpackingIntoASecondVolume` failed without the fix. It runs a real agent and supervisor.
Its second case deletes the job's lock file to simulate another worker, and failed without the second fix.

**Cost.** An empty file for each such job, which is never deleted. The job's tasks unpack into a host volume one at a time. An empty file in each volume's records, and a sleeping process
for each further volume during the unpacking.

# N362: a new system job got a task on a draining worker

**Found by** the simulator, with seed 910157. It was not run on real processes. A system job was purged and submitted again within one
entry.

**Cause.** The purged job's task was replaced in place, like an update. A draining worker accepts the update of a system task.

**Fix.** A draining worker accepts a successor only for a task of a version in the job's history. Any other task only stops.

**Test.** `PurgedSystemJobTest` failed without the fix.

**Cost.** None measured: it is one search of the job's history for each update on a draining worker.

# N1642, N1101: a promise to one worker postponed the losses of all

**Found by** a model that tested leases on real processes with slow disks.

**Symptom.** With syncs of 800 ms, one healthy task with a lease of 5 s needed promises at every renewal. No dead worker's task was ever replaced.

**Cause.** A voter had one floor for all workers, and each promise raised it.

**Fix.** A gateway's batch lists the hashes of its workers' names, and a voter keeps a floor for each worker that it has promised to in the last 20 s. Older ones are merged into the floor of all others.
A clearance has both floors and the list, and the leader puts the one that applies into the loss. Apply and the log's format are unchanged, and a server of version 0.4.0 uses the higher floor.
`LeaseModel` has one worker, so its floor already was that worker's.

**Rejected.** A stall timeout that follows the commit time would refuse the promises that keep the short lease alive.

**Still waits.** Every loss for 11.2 s after a majority has restarted, since a new process does not know to whom the last one promised; and while over 2,048 workers get promises.

**Cost.** Up to 8 KB in each follower's status, and in each batch, while workers get promises.

**Test.** `SlowDisksTest.promisesToOneWorkerPostponeNoLossOfAnother`. `FloorChecker` checks both floors.

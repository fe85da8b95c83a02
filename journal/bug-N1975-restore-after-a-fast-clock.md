# N1975: a second restore lowered the fencing tokens

**Found by** a model that tested restores on real processes.

**Symptom.** A backup was restored on a machine whose clock was an hour ahead, and then again with the right time. Task ids fell, and a volume of the first restored cluster became unclaimed.

**Cause.** Only the wall clock ordered two epochs that begin from one state. The workers had seen the higher ids, but forgot them when they enrolled with the new CA.

**Fix.** A worker's `history` file keeps the highest first id of the histories that it has left, and its registration carries that. If it is not below the epoch's own, the leader raises task ids 2^32 above it,
and adds the skipped ids to the forgotten ones, before it reads the worker's volumes. The new `task_id_floor` is part of the position, so a third restore learns it in the same way.
Beginning another epoch would have needed no new field, but would stop every task that is starting when a late worker connects.

**Limits.** If no worker of that history reconnects during the hold, nothing in the cluster knows its ids. A value from 2^52 on is ignored, so that one damaged worker cannot exhaust the ids.

**Cost.** The `history` file has format 2. A worker that is downgraded warns once, and follows the first server. It needs feature level 5.

**Tests.** `VolumeIdentityTest.workerOfALostHistoryWithHigherIdsRaisesTheTaskIdsOnce`, `HistoryFileTest`. The case on real processes now passes.

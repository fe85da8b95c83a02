# N167: a server's restart restarted a job for the address of a task that never ran

**Found by** the control case of a script for [N38](bug-N38-missing-address-hides-secret.md), on real processes, in 5 of 7 runs. A database's worker
had shut down, and a successor was placed but not started. After a restart of the server, the database's client was restarted.

**Cause.** A server that first lists a job takes a slot's last address from its newest task. It trusted that unless the previous task had failed. But the
successor of a task that ended with its worker has other ports too.

**Fix.** The address counts as known only if that task is the stopping one, replaces one in place, or belongs to a running rollout. Otherwise the server says
that it lacks the address, as for [N12](bug-N12-server-restart-restarts-jobs.md).

**Test.** `AddressRetentionTest.serverThatKnowsOnlyTheAddressOfAnUnstartedSuccessorLacksTheAddress` failed without the fix. The control case passed 3 of 3 runs.

**Cost.** None. A worker's shutdown during the listed job's rollout can still cause that restart.
